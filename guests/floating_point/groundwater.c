/* Groundwater diffusion on a three-dimensional grid in single precision: a regular stencil like PolyBench's heat-3d. */
#define DEFAULT_ITERATION_COUNT 100
#include "benchmark.h"

#define SIZE 80

static float heads[2][SIZE][SIZE][SIZE], conductivity[SIZE][SIZE][SIZE];

static void diffuse(float (*next)[SIZE][SIZE], float (*head)[SIZE][SIZE]) {
    for (int z = 1; z < SIZE - 1; z++)
        for (int y = 1; y < SIZE - 1; y++)
            for (int x = 1; x < SIZE - 1; x++) {
                float neighbors = head[z - 1][y][x] + head[z + 1][y][x] + head[z][y - 1][x] + head[z][y + 1][x]
                                  + head[z][y][x - 1] + head[z][y][x + 1];
                next[z][y][x] = head[z][y][x] + conductivity[z][y][x] * (neighbors - 6 * head[z][y][x]);
            }
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (int z = 0; z < SIZE; z++)
        for (int y = 0; y < SIZE; y++) {
            float sample = (float)sample_uniform(random_state);
            for (int x = 0; x < SIZE; x++) {
                heads[0][z][y][x] = heads[1][z][y][x] = 10 + sample * (float)(x % 7);
                conductivity[z][y][x] = 0.05f + 0.1f * sample;
            }
        }
    for (int step = 0; step < 16; step++)
        diffuse(heads[1 - step % 2], heads[step % 2]);
    double sum = 0;
    for (int z = 0; z < SIZE; z++)
        for (int y = 0; y < SIZE; y++)
            sum += heads[0][z][y][(y + z) % SIZE];
    return get_bits(sum);
}
