/* The main function of the floating-point benchmarks. They use only the C library, so one ELF file runs on Gerdt and
 * on qemu. The input is that of the built-in kernels; without one, a run takes about two seconds natively. */
#include "../kernels/random.h"

#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

/* Returns a checksum of some milliseconds of work. */
static uint64_t run_iteration(uint64_t *random_state);

int main(void) {
    struct kernel_input input = {DEFAULT_ITERATION_COUNT, 0, 0};
    if (fread(&input, 1, sizeof input, stdin) % sizeof input)
        return 1;
    uint64_t random_state = seed_random(input.seed), checksum = 0, block[512];
    while (input.iteration_count--)
        checksum = mix_bits(checksum + run_iteration(&random_state));
    printf("%016" PRIx64 "\n", checksum);
    for (uint64_t block_count = input.result_bytes / sizeof block; block_count--;) {
        for (int index = 0; index < 512; index++)
            block[index] = generate_random(&random_state);
        fwrite(block, sizeof block, 1, stdout);
    }
    fprintf(stderr, "{\"payout\": 0, \"cpu_s\": %.6f}\n", (double)clock() / CLOCKS_PER_SEC);
    return 0;
}

/* Returns a uniform sample in (0, 1]. */
static inline double sample_uniform(uint64_t *random_state) {
    return (double)((generate_random(random_state) >> 11) + 1) * 0x1p-53;
}

/* Returns a checksum that depends on every bit of `value`. */
static inline uint64_t get_bits(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

/* Keeps 20 bits of the significand, because libm's last bit differs between processors. */
static inline uint64_t get_leading_bits(double value) { return get_bits(value) >> 32; }
