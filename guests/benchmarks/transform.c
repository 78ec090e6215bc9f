/* A number-theoretic transform, the integer counterpart of an FFT: strided loops and remainders. */
#include "benchmark.h"

#define LENGTH (1 << 17)
#define MODULUS 998244353u

static uint32_t values[LENGTH];

static uint32_t multiply_modular(uint32_t left, uint32_t right) { return (uint64_t)left * right % MODULUS; }

static uint32_t compute_power(uint32_t base, uint32_t exponent) {
    uint32_t power = 1;
    for (; exponent; exponent >>= 1, base = multiply_modular(base, base))
        if (exponent & 1)
            power = multiply_modular(power, base);
    return power;
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (int index = 0; index < LENGTH; index++)
        values[index] = generate_random(random_state) % MODULUS;
    for (int half = LENGTH / 2; half > 0; half /= 2) {
        uint32_t root = compute_power(3, (MODULUS - 1) / (2 * half));
        for (int start = 0; start < LENGTH; start += 2 * half) {
            uint32_t factor = 1;
            for (int index = start; index < start + half; index++, factor = multiply_modular(factor, root)) {
                uint32_t low = values[index], high = values[index + half];
                values[index] = low + high >= MODULUS ? low + high - MODULUS : low + high;
                values[index + half] = multiply_modular(low + MODULUS - high, factor);
            }
        }
    }
    return values[generate_random(random_state) % LENGTH];
}
