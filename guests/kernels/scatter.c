/* Random read-modify-writes over 16 MiB: the worst case for caches and for incremental hashing.
 * One iteration updates one cell. */
#include "kernel.h"

#define INDEX_BITS 21

static uint64_t exposure[1 << INDEX_BITS];

int main(void) {
    struct kernel_input input = read_input();
    uint64_t random_state = seed_random(input.seed), checksum = random_state;
    for (uint64_t iteration = 0; iteration < input.iteration_count; iteration++) {
        uint64_t sample = generate_random(&random_state);
        uint64_t *cell = &exposure[sample >> (64 - INDEX_BITS)];
        *cell += sample;
        checksum = checksum * 5 + *cell;
    }
    write_output(checksum, input.result_bytes);
    return 0;
}
