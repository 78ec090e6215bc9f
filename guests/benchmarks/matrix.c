/* Fixed-point matrix multiplication in 4 x 4 tiles, which keeps more values live than x86 has registers. */
#include "benchmark.h"

#define SIZE 300
#define TILE 4

static int64_t left[SIZE][SIZE], right[SIZE][SIZE], product[SIZE][SIZE];

static void multiply_tile(size_t top, size_t first_column) {
    int64_t sums[TILE * TILE] = {0};
    for (size_t inner = 0; inner < SIZE; inner++)
#pragma GCC unroll 16
        for (size_t index = 0; index < TILE * TILE; index++)
            sums[index] += left[top + index / TILE][inner] * right[inner][first_column + index % TILE];
    for (size_t index = 0; index < TILE * TILE; index++)
        product[top + index / TILE][first_column + index % TILE] = sums[index] >> 16;
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (size_t row = 0; row < SIZE; row++)
        for (size_t column = 0; column < SIZE; column++) {
            left[row][column] = (int64_t)generate_random(random_state) >> 44;
            right[row][column] = (int64_t)generate_random(random_state) >> 44;
        }
    for (size_t row = 0; row < SIZE; row += TILE)
        for (size_t column = 0; column < SIZE; column += TILE)
            multiply_tile(row, column);
    uint64_t sample = generate_random(random_state);
    return product[sample % SIZE][sample / SIZE % SIZE];
}
