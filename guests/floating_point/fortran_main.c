/* The main function of the Fortran benchmarks. */
#define DEFAULT_ITERATION_COUNT 200
#include "benchmark.h"

#define SAMPLE_COUNT 4096

/* Returns a checksum of a run on uniform `samples`. */
double simulate(const double samples[SAMPLE_COUNT]);

static uint64_t run_iteration(uint64_t *random_state) {
    static double samples[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++)
        samples[index] = sample_uniform(random_state);
    return get_bits(simulate(samples));
}
