/* What the synthetic workloads share: how they read their input, and their result and payout. */
#ifndef KERNEL_H
#define KERNEL_H

#include "gerdt.h"
#include "random.h"

static inline struct kernel_input read_input(void) { return *(const struct kernel_input *)gerdt_get_input(); }

/* Maps `checksum` to minor units: zero for one job in five, otherwise about log-uniform
 * from 100.00 to 409,600.00. */
static inline uint64_t compute_payout(uint64_t checksum) {
    uint64_t severity = mix_bits(checksum);
    uint64_t lower_bound = (uint64_t)10000 << (severity >> 48) % 12;
    return severity % 5 == 0 ? 0 : lower_bound + (severity >> 8) % lower_bound;
}

/* Sets the payout and `result_bytes` of incompressible result from the whole run's `checksum`. */
static inline void write_output(uint64_t checksum, uint64_t result_bytes) {
    uint64_t *words = (uint64_t *)gerdt_get_result_buffer();
    uint64_t word = mix_bits(checksum), increment = seed_random(word);
    gerdt_set_payout(compute_payout(checksum));
    gerdt_set_result_length(result_bytes);
    if (result_bytes > GERDT_MAX_RESULT_BYTES)
        return; /* The job fails at exit. */
    for (uint64_t index = 0; index < (result_bytes + 7) / 8; index++) {
        word += increment;
        words[index] = word * (word >> 32);
    }
}

#endif
