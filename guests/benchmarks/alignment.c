/* Dynamic time warping of two hydrographs: minima and absolute values, which RV64IM computes with
 * branches and x86 without. */
#include "benchmark.h"

#define SAMPLE_COUNT 2000

static int32_t observed[SAMPLE_COUNT], simulated[SAMPLE_COUNT], costs[SAMPLE_COUNT];

static int32_t get_minimum(int32_t left, int32_t right) { return left < right ? left : right; }

static int32_t compute_distance(void) {
    for (int row = 0; row < SAMPLE_COUNT; row++) {
        int32_t diagonal = costs[0], left = costs[0];
        for (int column = 0; column < SAMPLE_COUNT; column++) {
            int32_t above = costs[column], difference = observed[row] - simulated[column];
            left = get_minimum(get_minimum(above, diagonal), left) + (difference < 0 ? -difference : difference);
            costs[column] = left;
            diagonal = above;
        }
    }
    return costs[SAMPLE_COUNT - 1];
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
        observed[index] = generate_random(random_state) % 1000;
        simulated[index] = generate_random(random_state) % 1000;
        costs[index] = 0;
    }
    return compute_distance();
}
