/* RV64GC cannot count zeros, so gcc calls these functions. libgcc's versions search byte by byte, in
 * loops whose exits the host mispredicts. */
#include <stdint.h>

/* Returns the index of the highest bit of `mask`, in which all lower bits are set too. */
static inline int find_highest_bit(uint64_t mask) {
    __attribute__((section(".rodata.bit_indices"))) static const uint8_t bit_indices[64] = {
        0, 47, 1, 56, 48, 27, 2, 60, 57, 49, 41, 37, 28, 16, 3, 61,
        54, 58, 35, 52, 50, 42, 21, 44, 38, 32, 29, 23, 17, 11, 4, 62,
        46, 55, 26, 59, 40, 36, 15, 53, 34, 51, 20, 43, 31, 22, 10, 45,
        25, 39, 14, 33, 19, 30, 9, 24, 13, 18, 8, 12, 7, 6, 5, 63,
    };
    /* The product with a de Bruijn sequence has different top six bits for each mask. */
    return bit_indices[mask * 0x03f79d71b4cb0a89u >> 58];
}

int __ctzdi2(uint64_t value) { return find_highest_bit(value ^ (value - 1)); }

int __clzdi2(uint64_t value) {
#pragma GCC unroll 6
    for (int shift = 1; shift < 64; shift *= 2)
        value |= value >> shift;
    return 63 - find_highest_bit(value);
}
