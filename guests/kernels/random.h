/* The input and the random numbers of the synthetic workloads. */
#ifndef RANDOM_H
#define RANDOM_H

#include <stdint.h>

struct kernel_input {
    uint64_t iteration_count;
    uint64_t seed;
    uint64_t result_bytes;
};

/* SplitMix64: a bijection in which every output bit depends on every bit of `value`. */
static inline uint64_t mix_bits(uint64_t value) {
    value += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

/* Returns a non-zero generator state. */
static inline uint64_t seed_random(uint64_t seed) { return mix_bits(seed) | 1; }

/* Advances the xorshift64 generator at `state`. */
static inline uint64_t generate_random(uint64_t *state) {
    *state ^= *state << 13;
    *state ^= *state >> 7;
    *state ^= *state << 17;
    return *state;
}

#endif
