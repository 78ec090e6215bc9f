/* The heap: brk() grows it from the end of the static data, and mmap() from the end of RAM. */
#include "runtime.h"

#include <asm/unistd.h>
#include <linux/mman.h>

/* glibc maps blocks of at least 128 KiB, which leave at most 4,096 gaps in 1 GiB. */
#define MAX_FREE_RANGE_COUNT 8192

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

void initialize_heap(uintptr_t image_end) {
    program_break = heap_start = align_to_page(image_end);
    unused_range = (struct range){heap_start, GERDT_INPUT->ram_end};
    free_pages(unused_range.start, unused_range.end);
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
    free_pages(new_end, old_end);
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

long map_memory(size_t byte_count, int protection, int flags, int descriptor, size_t offset) {
    if (byte_count == 0 || offset % PAGE_BYTES)
        return -EINVAL;
    if (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE))
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    if (flags & MAP_ANONYMOUS)
        return (long)map_zero_pages(byte_count);
    const uint8_t *bytes = get_immutable_bytes(descriptor);
    if (!bytes || (protection & PROT_WRITE && flags & MAP_SHARED) || offset > GERDT_MAX_DATA_BYTES)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    if (!(protection & PROT_WRITE))
        return (long)(bytes + offset);
    void *copy = map_zero_pages(byte_count);
    read_file(descriptor, copy, byte_count, &offset);
    return (long)copy;
}

long unmap_memory(uintptr_t address, size_t byte_count) {
    if (address % PAGE_BYTES || byte_count == 0)
        return -EINVAL;
    free_pages(address, align_to_page(address + byte_count));
    return 0;
}
