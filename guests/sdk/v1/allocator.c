/* Size classes in front of picolibc's allocator, whose free() walks a list of all free blocks. */
#include <malloc.h>
#include <stdint.h>
#include <string.h>

#define SIZE_CLASS_BYTES 16
#define SIZE_CLASS_COUNT 64
#define ADDRESS_RANGE_BYTES (64u << 10)
#define LISTS_PER_SIZE_CLASS 64

/* The linker's --wrap option routes malloc(), calloc() and free() here. Small blocks never return to
 * picolibc. Each size has one free list per range of addresses, so that consecutive allocations are
 * close together whatever the order in which they were freed. */
void *__real_malloc(size_t size_bytes);
void *__real_realloc(void *block, size_t size_bytes);
void *__real_memalign(size_t alignment_bytes, size_t size_bytes);
void __real_free(void *block);

/* picolibc aligns to 8 bytes. Blocks stay 16-byte-aligned if each, with its 8-byte header, is a multiple of 16. */
static size_t round_block_size(size_t size_bytes) {
    return size_bytes > PTRDIFF_MAX ? size_bytes : (size_bytes + 7) / 16 * 16 + 8;
}

void *__wrap_realloc(void *block, size_t size_bytes) { return __real_realloc(block, round_block_size(size_bytes)); }

void *__wrap_memalign(size_t alignment_bytes, size_t size_bytes) {
    return __real_memalign(alignment_bytes, round_block_size(size_bytes));
}

void *__wrap_aligned_alloc(size_t, size_t) __attribute__((alias("__wrap_memalign")));

struct free_list {
    void **first_block;
    struct free_list *next_nonempty_list;
};

static struct free_list free_lists[LISTS_PER_SIZE_CLASS][SIZE_CLASS_COUNT + 1], *nonempty_lists[SIZE_CLASS_COUNT + 1];

void *__wrap_malloc(size_t size_bytes) {
    if (size_bytes > SIZE_CLASS_COUNT * SIZE_CLASS_BYTES)
        return __real_malloc(round_block_size(size_bytes));
    size_t size_class = (size_bytes + SIZE_CLASS_BYTES - 1 + !size_bytes) / SIZE_CLASS_BYTES;
    struct free_list *list = nonempty_lists[size_class];
    if (!list)
        return __real_malloc(round_block_size(size_class * SIZE_CLASS_BYTES));
    void **block = list->first_block;
    list->first_block = *block;
    if (!list->first_block)
        nonempty_lists[size_class] = list->next_nonempty_list;
    return block;
}

void __wrap_free(void *block) {
    size_t size_class = block ? malloc_usable_size(block) / SIZE_CLASS_BYTES : 0;
    if (size_class == 0 || size_class > SIZE_CLASS_COUNT) {
        __real_free(block);
        return;
    }
    struct free_list *list = &free_lists[(uintptr_t)block / ADDRESS_RANGE_BYTES % LISTS_PER_SIZE_CLASS][size_class];
    if (!list->first_block) {
        list->next_nonempty_list = nonempty_lists[size_class];
        nonempty_lists[size_class] = list;
    }
    *(void **)block = list->first_block;
    list->first_block = block;
}

/* picolibc's calloc() relies on its own malloc() to zero the block. */
void *__wrap_calloc(size_t element_count, size_t element_bytes) {
    size_t size_bytes;
    void *block = __builtin_mul_overflow(element_count, element_bytes, &size_bytes) ? NULL : __wrap_malloc(size_bytes);
    return block ? memset(block, 0, size_bytes) : NULL;
}
