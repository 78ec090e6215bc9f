/* Fixed-point linear shallow-water equations with rainfall, on a staggered grid of 8 MiB.
 * One iteration updates one row. */
#include "kernel.h"

#define ROW_COUNT 512
#define COLUMN_COUNT 1020
/* Q16 coefficients. GRAVITY * DEPTH satisfies the stability condition. */
#define GRAVITY 9810
#define DEPTH 21000
#define FRICTION_SHIFT 8
#define DRAINAGE_SHIFT 10

typedef int32_t field[ROW_COUNT][COLUMN_COUNT];
static field level, peak_level, east_velocity, south_velocity;

static inline int32_t multiply_q16(int32_t value, int32_t coefficient) {
    return (int32_t)((int64_t)value * coefficient >> 16);
}

static inline int32_t update_velocity(int32_t velocity, int32_t slope) {
    return velocity - (velocity >> FRICTION_SHIFT) - multiply_q16(slope, GRAVITY);
}

/* Advances `row` by one time step and returns the sum of its levels and peak levels. */
static uint64_t update_row(size_t row) {
    uint64_t sum = 0;
    for (size_t column = 1; column < COLUMN_COUNT - 1; column++) {
        int32_t height = level[row][column];
        int32_t east = update_velocity(east_velocity[row][column], level[row][column + 1] - height);
        int32_t south = update_velocity(south_velocity[row][column], level[row + 1][column] - height);
        int32_t outflow = east - east_velocity[row][column - 1] + south - south_velocity[row - 1][column];
        height -= (height >> DRAINAGE_SHIFT) + multiply_q16(outflow, DEPTH);
        /* A branch-free maximum gives every row the same step count. */
        int32_t margin = peak_level[row][column] - height;
        int32_t peak = height + (margin & ~(margin >> 31));
        east_velocity[row][column] = east;
        south_velocity[row][column] = south;
        level[row][column] = height;
        peak_level[row][column] = peak;
        sum += (uint64_t)(height + peak);
    }
    return sum;
}

int main(void) {
    struct kernel_input input = read_input();
    uint64_t random_state = seed_random(input.seed), checksum = random_state;
    for (uint64_t iteration = 0; iteration < input.iteration_count; iteration++) {
        size_t row = 1 + iteration % (ROW_COUNT - 2);
        uint64_t rainfall = generate_random(&random_state);
        level[row][1 + (uint32_t)rainfall % (COLUMN_COUNT - 2)] += (int32_t)(rainfall >> 44);
        checksum = mix_bits(checksum + update_row(row));
    }
    write_output(checksum, input.result_bytes);
    return 0;
}
