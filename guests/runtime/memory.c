/* The heap: brk() grows it from the end of the static data, and mmap() from the end of RAM. */
#include "runtime.h"

#include <asm/unistd.h>
#include <linux/mman.h>

/* glibc maps blocks of at least 128 KiB, which leave at most 4,096 gaps in 1 GiB. */
#define MAX_FREE_RANGE_COUNT 8192
/* RAM ends at most 32 MiB of code and 1 GiB above 64 KiB. */
#define MAX_PAGE_COUNT ((1057ul << 20) / PAGE_BYTES)
/* Scratch files get their pages from slabs, which stay allocated when the payout routine starts. */
#define SLAB_BYTES (256ul << 10)
#define STACK_BASE (GERDT_RESULT_ADDRESS - STACK_BYTES)

typedef uint64_t __attribute__((may_alias)) word;

struct range {
    uint32_t start, end;
};

/* Page-aligned, ascending, and neither empty nor adjacent. */
static struct range free_ranges[MAX_FREE_RANGE_COUNT];
static size_t free_range_count;
/* The pages that were never allocated, and so are zero. */
static struct range unused_range;
static uintptr_t heap_start, program_break;
/* One bit per page: whether it is allocated and shared or a copy of a file, so that Linux would not zero it. */
static uint8_t backed_pages[MAX_PAGE_COUNT / 8];
static bool has_backed_pages;
/* Whether the program may have changed such a page. */
static bool has_writable_backed_pages;
/* Ascending addresses. */
static uint32_t slabs[MAX_PAGE_COUNT * PAGE_BYTES / SLAB_BYTES];
static size_t slab_count;
/* The unused part of the latest slab, and a list of the pages that files have given back. */
static struct range slab_range;
static void **free_file_pages;

void copy_bytes(void *destination, const void *source, size_t byte_count) {
    uint8_t *output = destination, *end = output + byte_count;
    const uint8_t *input = source;
    for (; end - output >= 32; output += 32, input += 32)
#pragma GCC unroll 4
        for (int index = 0; index < 4; index++)
            ((word *)output)[index] = ((const word *)input)[index];
    while (output != end)
        *output++ = *input++;
}

void zero_bytes(void *destination, size_t byte_count) {
    uint8_t *output = destination, *end = output + byte_count;
    for (; end - output >= 64; output += 64)
#pragma GCC unroll 8
        for (int index = 0; index < 8; index++)
            ((word *)output)[index] = 0;
    while (output != end)
        *output++ = 0;
}

static uintptr_t align_to_page(uintptr_t address) { return (address + PAGE_BYTES - 1) & -PAGE_BYTES; }

static uintptr_t clamp_address(uintptr_t address, uintptr_t start, uintptr_t end) {
    return address < start ? start : address > end ? end : address;
}

static _Noreturn void fail_allocation(size_t byte_count) {
    size_t mebibytes = byte_count / (1 << 20) + (byte_count % (1 << 20) != 0);
    fail_job(OUT_OF_MEMORY, mebibytes > UINT32_MAX ? UINT32_MAX : mebibytes);
}

static void mark_backed_pages(uintptr_t start, uintptr_t end, bool is_backed) {
    has_backed_pages |= is_backed;
    for (size_t page = start / PAGE_BYTES; has_backed_pages && page * PAGE_BYTES < end; page++)
        backed_pages[page / 8] = (backed_pages[page / 8] & ~(1 << page % 8)) | is_backed << page % 8;
}

static void remove_free_range(size_t index) {
    for (free_range_count--; index < free_range_count; index++)
        free_ranges[index] = free_ranges[index + 1];
}

/* Frees the pages of start..end that are in the heap. Some may be free already. */
static void free_pages(uintptr_t start, uintptr_t end) {
    uintptr_t ram_end = GERDT_INPUT->ram_end;
    struct range range = {clamp_address(start, heap_start, ram_end), clamp_address(end, heap_start, ram_end)};
    if (range.start >= range.end)
        return;
    mark_backed_pages(range.start, range.end, false);
    size_t index = 0;
    while (index < free_range_count && free_ranges[index].end < range.start)
        index++;
    for (; index < free_range_count && free_ranges[index].start <= range.end; remove_free_range(index)) {
        range.start = clamp_address(range.start, 0, free_ranges[index].start);
        range.end = clamp_address(range.end, free_ranges[index].end, ram_end);
    }
    if (free_range_count == MAX_FREE_RANGE_COUNT)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_munmap);
    for (size_t later_index = free_range_count++; later_index > index; later_index--)
        free_ranges[later_index] = free_ranges[later_index - 1];
    free_ranges[index] = range;
}

/* Like free_pages(), but skips the slabs. One may lie in a range that the program has unmapped before. */
static void free_program_pages(uintptr_t start, uintptr_t end) {
    for (size_t index = 0; index < slab_count && slabs[index] < end; index++) {
        if (slabs[index] + SLAB_BYTES > start) {
            free_pages(start, slabs[index]);
            start = slabs[index] + SLAB_BYTES;
        }
    }
    free_pages(start, end);
}

/* Allocates and zeroes start..end, which is a prefix or a suffix of the free range at `index`. */
static void allocate_pages(size_t index, uintptr_t start, uintptr_t end) {
    struct range *range = &free_ranges[index];
    uintptr_t unused_start = clamp_address(unused_range.start, start, end);
    uintptr_t unused_end = clamp_address(unused_range.end, unused_start, end);
    zero_bytes((void *)start, unused_start - start);
    zero_bytes((void *)unused_end, end - unused_end);
    /* The unused pages are free and contiguous, so the allocation covers their start, their end or none. */
    if (unused_start < unused_end && start <= unused_range.start)
        unused_range.start = unused_end;
    else if (unused_start < unused_end)
        unused_range.end = unused_start;
    if (start == range->start)
        range->start = end;
    else
        range->end = start;
    if (range->start == range->end)
        remove_free_range(index);
}

/* For a routine, the memory from `replaced_bytes` on still holds the model's bytes and the job's files. */
void initialize_heap(uintptr_t image_end, size_t replaced_bytes) {
    uintptr_t start = program_break = heap_start = align_to_page(image_end);
    uintptr_t first_file_address = start > replaced_bytes ? start : replaced_bytes;
    if (slab_count && slabs[0] < first_file_address)
        fail_allocation(first_file_address - slabs[0]);
    if (!replaced_bytes)
        unused_range = (struct range){start, GERDT_INPUT->ram_end};
    else if (replaced_bytes < start)
        zero_bytes((void *)replaced_bytes, start - replaced_bytes);
    unused_range.start = clamp_address(start, unused_range.start, unused_range.end);
    free_range_count = 0;
    has_writable_backed_pages = false;
    free_program_pages(start, GERDT_INPUT->ram_end);
}

/* A refusal returns the old break, as on Linux. The C library then calls mmap(), which succeeds or fails the job. */
long set_break(uintptr_t address) {
    if (address < heap_start || address > GERDT_INPUT->ram_end)
        return program_break;
    uintptr_t old_end = align_to_page(program_break), new_end = align_to_page(address);
    if (new_end > old_end) {
        if (free_range_count == 0 || free_ranges[0].start != old_end || free_ranges[0].end < new_end)
            return program_break;
        allocate_pages(0, old_end, new_end);
    }
    free_program_pages(new_end, old_end);
    return program_break = address;
}

/* Never returns ENOMEM: a program that handled it would compute something else than on a larger machine. */
static void *map_zero_pages(size_t byte_count) {
    for (size_t index = free_range_count; index--;) {
        uintptr_t end = free_ranges[index].end;
        if (byte_count <= end - free_ranges[index].start) {
            uintptr_t start = end - align_to_page(byte_count);
            allocate_pages(index, start, end);
            return (void *)start;
        }
    }
    fail_allocation(byte_count);
}

/* Returns a page of zeros. */
void *allocate_file_page(void) {
    void **page = free_file_pages;
    if (page) {
        free_file_pages = *page;
        zero_bytes(page, PAGE_BYTES);
        return page;
    }
    if (slab_range.start == slab_range.end) {
        slab_range.start = (uintptr_t)map_zero_pages(SLAB_BYTES);
        slab_range.end = slab_range.start + SLAB_BYTES;
        size_t index = slab_count++;
        for (; index && slabs[index - 1] > slab_range.start; index--)
            slabs[index] = slabs[index - 1];
        slabs[index] = slab_range.start;
    }
    return (void *)(uintptr_t)(slab_range.end -= PAGE_BYTES);
}

void free_file_page(void *page) {
    *(void **)page = free_file_pages;
    free_file_pages = page;
}

static uintptr_t get_compact_address(size_t slab_index) { return GERDT_INPUT->ram_end - (slab_count - slab_index) * SLAB_BYTES; }

/* Returns where compact_slabs() moves `page`. */
void *relocate_file_page(void *page) {
    size_t start = 0, end = slab_count;
    while (end - start > 1) {
        size_t middle = (start + end) / 2;
        *(slabs[middle] <= (uintptr_t)page ? &start : &end) = middle;
    }
    return page + (get_compact_address(start) - slabs[start]);
}

/* Moves the slabs to the end of RAM, over the memory of the model, which has exited. The routine then has all other
 * memory in one range. */
void compact_slabs(void) {
    if (!slab_count || slabs[0] == get_compact_address(0))
        return;
    relocate_nodes();
    for (void **link = (void **)&free_file_pages, **page; (page = *link); link = page)
        *link = relocate_file_page(page);
    uintptr_t start = (uintptr_t)relocate_file_page((void *)(uintptr_t)slab_range.start);
    slab_range = (struct range){start, start + (slab_range.end - slab_range.start)};
    for (size_t index = slab_count; index--;) {
        uintptr_t source = slabs[index], destination = slabs[index] = get_compact_address(index);
        /* The two may overlap, by whole pages. */
        for (size_t end = SLAB_BYTES; end && source != destination; end -= PAGE_BYTES)
            copy_bytes((void *)(destination + end - PAGE_BYTES), (void *)(source + end - PAGE_BYTES), PAGE_BYTES);
    }
    unused_range.end = get_minimum(unused_range.end, slabs[0]);
    unused_range.start = get_minimum(unused_range.start, unused_range.end);
}

long map_memory(size_t byte_count, int protection, int flags, int descriptor, size_t offset) {
    if (byte_count == 0 || offset % PAGE_BYTES || !(flags & MAP_TYPE))
        return -EINVAL;
    bool is_file = !(flags & MAP_ANONYMOUS), is_shared = flags & MAP_SHARED, is_writable = protection & PROT_WRITE;
    if (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE) || (flags & MAP_TYPE) > MAP_PRIVATE || (is_file && is_shared && is_writable))
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    const uint8_t *bytes = is_file ? prepare_mapping(descriptor, offset, byte_count, is_writable) : NULL;
    if (bytes)
        return (long)bytes;
    void *pages = map_zero_pages(byte_count);
    if (is_file || is_shared)
        mark_backed_pages((uintptr_t)pages, (uintptr_t)pages + byte_count, true);
    has_writable_backed_pages |= (is_file || is_shared) && is_writable;
    if (!is_file)
        return (long)pages;
    record_mapping(descriptor, (uintptr_t)pages, (uintptr_t)pages + align_to_page(byte_count));
    size_t copied_bytes = read_file(descriptor, pages, align_to_page(byte_count), &offset);
    return (long)pages + create_bound((uintptr_t)pages + (has_exact_end(descriptor) ? copied_bytes : align_to_page(byte_count)));
}

long unmap_memory(uintptr_t address, size_t byte_count) {
    if (address % PAGE_BYTES || byte_count == 0 || (address | byte_count) >> 47)
        return -EINVAL;
    free_program_pages(address, align_to_page(address + byte_count));
    release_mappings(address, align_to_page(address + byte_count));
    return 0;
}

/* The machine has no page protection. */
long protect_memory(uintptr_t address, int protection) {
    has_writable_backed_pages |= has_backed_pages && protection & PROT_WRITE;
    return address % PAGE_BYTES ? -EINVAL : 0;
}

/* Whether the program has allocated every page of start..end in the heap, and each one's bit equals `is_backed`. */
static bool is_allocated(uintptr_t start, uintptr_t end, bool is_backed) {
    if (start < heap_start || end > GERDT_INPUT->ram_end)
        return false;
    for (size_t index = 0; index < free_range_count; index++)
        if (free_ranges[index].start < end && start < free_ranges[index].end)
            return false;
    for (size_t index = 0; index < slab_count; index++)
        if (slabs[index] < end && start < slabs[index] + SLAB_BYTES)
            return false;
    for (size_t page = start / PAGE_BYTES; page < end / PAGE_BYTES; page++)
        if ((backed_pages[page / 8] >> page % 8 & 1) != is_backed)
            return false;
    return true;
}

long advise_memory(uintptr_t address, size_t byte_count, int advice) {
    uintptr_t end = address + align_to_page(byte_count);
    if (address % PAGE_BYTES || end < address || (byte_count && end == address))
        return -EINVAL;
    switch (advice) {
    case MADV_DONTNEED:
        /* A read-only mapping of a file keeps its bytes. */
        if (byte_count == 0 || (address >= (uintptr_t)GERDT_INPUT && end <= STACK_BASE))
            return 0;
        if (!has_writable_backed_pages && is_allocated(address, end, true))
            return 0;
        if (!is_allocated(address, end, false))
            break;
        zero_bytes((void *)address, end - address);
        return 0;
    case MADV_NORMAL ... MADV_WILLNEED:
    case MADV_FREE:
    case MADV_DONTFORK ... MADV_DODUMP:
    case MADV_COLD ... MADV_POPULATE_WRITE: return 0;
    }
    fail_job(UNSUPPORTED_ARGUMENTS, __NR_madvise);
}
