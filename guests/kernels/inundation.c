/* Rain on a sloping grid of 8 MiB, by the local inertial equations in double precision, with Darcy-Weisbach friction.
 * One iteration updates one row. It needs only correctly rounded operations, so every processor gives the same bits. */
#include "kernel.h"

#include <math.h>
#include <string.h>

#define ROW_COUNT 512
#define COLUMN_COUNT 512
#define GRAVITY 9.81
#define STEP_S 0.25
#define CELL_M 10.0
#define FRICTION 0.01
#define MIN_DEPTH_M 0.001
#define INFILTRATION 0.999
/* The bed drops by this much from one cell to the next. */
#define EAST_DROP_M 0.01
#define SOUTH_DROP_M 0.02

typedef double field[ROW_COUNT][COLUMN_COUNT];
static field depth, peak_depth, east_flow, south_flow;

/* With -ffinite-math-only, fmax() is one instruction, which gives every row the same step count. */
static inline double update_flow(double flow, double own_depth, double next_depth, double drop_m) {
    double flow_depth = fmax(fmax(own_depth, next_depth - drop_m), MIN_DEPTH_M);
    double slope = (next_depth - drop_m - own_depth) / CELL_M;
    flow = (flow - GRAVITY * STEP_S * flow_depth * slope) / (1 + FRICTION * STEP_S * fabs(flow) / (flow_depth * flow_depth));
    double critical_flow = flow_depth * sqrt(fabs(GRAVITY * flow_depth));
    return fmin(fmax(flow, -critical_flow), critical_flow);
}

/* Advances `row` by one time step and returns the sum of its depths and peak depths. */
static double update_row(size_t row) {
    double sum = 0;
    for (size_t column = 1; column < COLUMN_COUNT - 1; column++) {
        double height = depth[row][column];
        double east = update_flow(east_flow[row][column], height, depth[row][column + 1], EAST_DROP_M);
        double south = update_flow(south_flow[row][column], height, depth[row + 1][column], SOUTH_DROP_M);
        double outflow = east - east_flow[row][column - 1] + south - south_flow[row - 1][column];
        height = fmax(INFILTRATION * height - STEP_S / CELL_M * outflow, 0);
        east_flow[row][column] = east;
        south_flow[row][column] = south;
        depth[row][column] = height;
        peak_depth[row][column] = fmax(peak_depth[row][column], height);
        sum += height + peak_depth[row][column];
    }
    return sum;
}

int main(void) {
    struct kernel_input input = read_input();
    uint64_t random_state = seed_random(input.seed), checksum = random_state, sum_bits;
    for (uint64_t iteration = 0; iteration < input.iteration_count; iteration++) {
        size_t row = 1 + iteration % (ROW_COUNT - 2);
        uint64_t rainfall = generate_random(&random_state);
        depth[row][1 + (uint32_t)rainfall % (COLUMN_COUNT - 2)] += (double)(rainfall >> 44) * 0x1p-19;
        double sum = update_row(row);
        memcpy(&sum_bits, &sum, sizeof sum_bits);
        checksum = mix_bits(checksum + sum_bits);
    }
    write_output(checksum, input.result_bytes);
    return 0;
}
