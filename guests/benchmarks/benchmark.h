/* The main function of the programs that only `gerdt bench vm` runs. */
#include "../kernels/kernel.h"

/* Returns a checksum of a few milliseconds of work. */
static uint64_t run_iteration(uint64_t *random_state);

int main(void) {
    struct kernel_input input = read_input();
    uint64_t random_state = seed_random(input.seed), checksum = 0;
    while (input.iteration_count--)
        checksum = mix_bits(checksum + run_iteration(&random_state));
    write_output(checksum, input.result_bytes);
    return 0;
}
