/* Dense matrix products in double precision, with the loop orders of PolyBench's gemm and 2mm. */
#define DEFAULT_ITERATION_COUNT 300
#include "benchmark.h"

#define SIZE 200

static double left[SIZE][SIZE], right[SIZE][SIZE], product[SIZE][SIZE];

static uint64_t run_iteration(uint64_t *random_state) {
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++) {
            left[row][column] = sample_uniform(random_state) - 0.5;
            right[row][column] = sample_uniform(random_state) - 0.5;
            product[row][column] *= 0.5;
        }
    for (int row = 0; row < SIZE; row++)
        for (int inner = 0; inner < SIZE; inner++)
            for (int column = 0; column < SIZE; column++)
                product[row][column] += 1.5 * left[row][inner] * right[inner][column];
    double checksum = 0;
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++) {
            double sum = 0;
            for (int inner = 0; inner < SIZE; inner++)
                sum += product[row][inner] * right[inner][column];
            checksum += sum;
        }
    return get_bits(checksum);
}
