/* Replaces the C library's memory functions, which avoid unaligned accesses. This machine has fast ones. */
#include <stdint.h>
#include <string.h>

/* Volatile, so that the compiler does not turn the loops below into calls to themselves. */
typedef volatile uint64_t __attribute__((may_alias)) word;
typedef volatile uint32_t __attribute__((may_alias)) half_word;
typedef volatile uint8_t byte;

#define BLOCK_BYTES 32

/* Copies one to two elements of `type`. The two accesses overlap, which saves a loop over the last
 * bytes whose exit the host would mispredict. */
#define COPY_ENDS(type, output, input, byte_count)                                            \
    do {                                                                                      \
        uint64_t first = *(const type *)(input), last = ((const type *)(input + byte_count))[-1]; \
        *(type *)(output) = first;                                                            \
        ((type *)(output + byte_count))[-1] = last;                                           \
    } while (0)

/* Copies more than 16 bytes. It is separate, so that the engine can inline the short cases alone. */
__attribute__((noinline)) static void *copy_words(void *destination, const byte *input, size_t byte_count) {
    byte *output = destination;
    if ((uintptr_t)output - (uintptr_t)input < byte_count) {
        uint64_t first = *(const word *)input;
        for (; byte_count > 8; byte_count -= 8)
            ((word *)(output + byte_count))[-1] = ((const word *)(input + byte_count))[-1];
        *(word *)output = first;
        return destination;
    }
    const word *input_tail = (const word *)(input + byte_count) - 2;
    uint64_t tail_words[2] = {input_tail[0], input_tail[1]};
    byte *tail = output + byte_count - 16;
    for (; (uintptr_t)output < (uintptr_t)tail - 16; output += BLOCK_BYTES, input += BLOCK_BYTES)
#pragma GCC unroll 4
        for (int index = 0; index < 4; index++)
            ((word *)output)[index] = ((const word *)input)[index];
    if (output < tail) {
        ((word *)output)[0] = ((const word *)input)[0];
        ((word *)output)[1] = ((const word *)input)[1];
    }
    ((word *)tail)[0] = tail_words[0];
    ((word *)tail)[1] = tail_words[1];
    return destination;
}

void *memmove(void *destination, const void *source, size_t byte_count) {
    byte *output = destination;
    const byte *input = source;
    if (byte_count > 16)
        return copy_words(destination, input, byte_count);
    if (byte_count >= 8) {
        COPY_ENDS(word, output, input, byte_count);
    } else if (byte_count >= 4) {
        COPY_ENDS(half_word, output, input, byte_count);
    } else if (byte_count) {
        uint8_t middle = input[byte_count / 2];
        COPY_ENDS(byte, output, input, byte_count);
        output[byte_count / 2] = middle;
    }
    return destination;
}

void *memcpy(void *, const void *, size_t) __attribute__((alias("memmove")));

void *memset(void *destination, int value, size_t byte_count) {
    byte *output = destination, *end = output + byte_count;
    uint64_t pattern = (uint8_t)value * 0x0101010101010101u;
    if (byte_count >= 8) {
        for (byte *block_end = end - byte_count % BLOCK_BYTES; output != block_end; output += BLOCK_BYTES)
#pragma GCC unroll 4
            for (int index = 0; index < 4; index++)
                ((word *)output)[index] = pattern;
        for (; output < end - 8; output += 8)
            *(word *)output = pattern;
        ((word *)end)[-1] = pattern;
    } else if (byte_count >= 4) {
        *(half_word *)output = pattern;
        ((half_word *)end)[-1] = pattern;
    } else if (byte_count) {
        output[0] = value;
        output[byte_count / 2] = value;
        end[-1] = value;
    }
    return destination;
}

int memcmp(const void *left, const void *right, size_t byte_count) {
    const byte *left_bytes = left, *right_bytes = right, *end = left_bytes + byte_count;
    while (end - left_bytes >= 8 && *(const word *)left_bytes == *(const word *)right_bytes)
        left_bytes += 8, right_bytes += 8;
    while (left_bytes != end) {
        int difference = *left_bytes++ - *right_bytes++;
        if (difference)
            return difference;
    }
    return 0;
}

/* glibc defines these beside its memcmp(), which a call to either would link as a duplicate. clang emits bcmp(). */
int bcmp(const void *, const void *, size_t) __attribute__((alias("memcmp")));
int __memcmpeq(const void *, const void *, size_t) __attribute__((alias("memcmp")));
