/* Replaces the parts of picolibc that suit microcontrollers but not this machine: its memory
 * functions avoid unaligned accesses, and its free() walks a list of all free blocks. */
#include <malloc.h>
#include <stdint.h>
#include <string.h>

#define SIZE_CLASS_BYTES 16
#define SIZE_CLASS_COUNT 64

/* Volatile, so that the compiler does not turn the loops below into calls to themselves. */
typedef volatile uint64_t __attribute__((may_alias)) word;
typedef volatile uint8_t byte;

void *memmove(void *destination, const void *source, size_t byte_count) {
    byte *output = destination, *end = output + byte_count;
    const byte *input = source;
    if ((uintptr_t)output - (uintptr_t)input < byte_count) {
        for (input += byte_count; end - output >= 8; end -= 8, input -= 8)
            *(word *)(end - 8) = *(const word *)(input - 8);
        while (end != output)
            *--end = *--input;
        return destination;
    }
    for (; output != end - byte_count % 32; output += 32, input += 32)
#pragma GCC unroll 4
        for (int index = 0; index < 4; index++)
            ((word *)output)[index] = ((const word *)input)[index];
    for (; output != end - byte_count % 8; output += 8, input += 8)
        *(word *)output = *(const word *)input;
    while (output != end)
        *output++ = *input++;
    return destination;
}

void *memcpy(void *, const void *, size_t) __attribute__((alias("memmove")));

void *memset(void *destination, int value, size_t byte_count) {
    byte *output = destination, *end = output + byte_count;
    uint64_t pattern = (uint8_t)value * 0x0101010101010101u;
    for (; output != end - byte_count % 32; output += 32)
#pragma GCC unroll 4
        for (int index = 0; index < 4; index++)
            ((word *)output)[index] = pattern;
    for (; output != end - byte_count % 8; output += 8)
        *(word *)output = pattern;
    while (output != end)
        *output++ = value;
    return destination;
}

/* The linker's --wrap option routes malloc(), calloc() and free() here. Small blocks are kept in one
 * list per size, and never return to picolibc. */
void *__real_malloc(size_t size_bytes);
void __real_free(void *block);

static void *free_lists[SIZE_CLASS_COUNT + 1];

void *__wrap_malloc(size_t size_bytes) {
    if (size_bytes > SIZE_CLASS_COUNT * SIZE_CLASS_BYTES)
        return __real_malloc(size_bytes);
    size_t size_class = (size_bytes + SIZE_CLASS_BYTES - 1 + !size_bytes) / SIZE_CLASS_BYTES;
    void **block = free_lists[size_class];
    if (!block)
        return __real_malloc(size_class * SIZE_CLASS_BYTES);
    free_lists[size_class] = *block;
    return block;
}

void __wrap_free(void *block) {
    size_t size_class = block ? malloc_usable_size(block) / SIZE_CLASS_BYTES : 0;
    if (size_class == 0 || size_class > SIZE_CLASS_COUNT) {
        __real_free(block);
    } else {
        *(void **)block = free_lists[size_class];
        free_lists[size_class] = block;
    }
}

/* picolibc's calloc() relies on its own malloc() to zero the block. */
void *__wrap_calloc(size_t element_count, size_t element_bytes) {
    size_t size_bytes;
    void *block = __builtin_mul_overflow(element_count, element_bytes, &size_bytes) ? NULL : __wrap_malloc(size_bytes);
    return block ? memset(block, 0, size_bytes) : NULL;
}
