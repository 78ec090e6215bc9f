/* RV64IM cannot count trailing zeros, so gcc calls this function. libgcc's version searches byte by
 * byte, in a loop whose exit the host mispredicts. */
#include <stdint.h>

int __ctzdi2(uint64_t value) {
    __attribute__((section(".rodata.bit_indices"))) static const uint8_t bit_indices[64] = {
        0, 47, 1, 56, 48, 27, 2, 60, 57, 49, 41, 37, 28, 16, 3, 61,
        54, 58, 35, 52, 50, 42, 21, 44, 38, 32, 29, 23, 17, 11, 4, 62,
        46, 55, 26, 59, 40, 36, 15, 53, 34, 51, 20, 43, 31, 22, 10, 45,
        25, 39, 14, 33, 19, 30, 9, 24, 13, 18, 8, 12, 7, 6, 5, 63,
    };
    /* The product with a de Bruijn sequence has different top six bits for each mask of low bits. */
    return bit_indices[(value ^ (value - 1)) * 0x03f79d71b4cb0a89u >> 58];
}
