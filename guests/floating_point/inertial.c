/* Flood inundation by the local inertial equations (Bates, Horritt and Fewtrell, 2010), as in LISFLOOD-FP:
 * wet and dry cells, Manning friction with pow(), and an adaptive time step. */
#define DEFAULT_ITERATION_COUNT 20
#include "benchmark.h"

#define SIZE 384
#define CELL_M 10.0
#define GRAVITY 9.81
#define MIN_DEPTH_M 1e-3

static double bed[SIZE][SIZE], roughness[SIZE][SIZE], depth[SIZE][SIZE], east_flow[SIZE][SIZE], south_flow[SIZE][SIZE];

static double update_flow(double flow, int row, int column, int next_row, int next_column, double step_s) {
    double level = bed[row][column] + depth[row][column];
    double next_level = bed[next_row][next_column] + depth[next_row][next_column];
    double flow_depth = fmax(level, next_level) - fmax(bed[row][column], bed[next_row][next_column]);
    if (flow_depth < MIN_DEPTH_M)
        return 0;
    double manning = (roughness[row][column] + roughness[next_row][next_column]) / 2;
    double friction = GRAVITY * step_s * manning * manning * fabs(flow) / pow(flow_depth, 7.0 / 3);
    return (flow - GRAVITY * flow_depth * step_s * (next_level - level) / CELL_M) / (1 + friction);
}

static uint64_t run_iteration(uint64_t *random_state) {
    double max_depth = 4, loss = 0;
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++) {
            double valley_m = abs(column - SIZE / 2 + abs(row % 128 - 64) - 32) * 0.03;
            bed[row][column] = valley_m + 0.4 * sample_uniform(random_state) - row * 0.002;
            roughness[row][column] = 0.03 + 0.04 * sample_uniform(random_state);
            depth[row][column] = valley_m < 3 ? 3 - valley_m : 0;
            east_flow[row][column] = south_flow[row][column] = 0;
        }
    for (int step = 0; step < 12; step++) {
        double step_s = 0.5 * CELL_M / sqrt(GRAVITY * max_depth);
        for (int row = 0; row < SIZE - 1; row++)
            for (int column = 0; column < SIZE - 1; column++) {
                east_flow[row][column] = update_flow(east_flow[row][column], row, column, row, column + 1, step_s);
                south_flow[row][column] = update_flow(south_flow[row][column], row, column, row + 1, column, step_s);
            }
        max_depth = 0.1;
        for (int row = 1; row < SIZE - 1; row++)
            for (int column = 1; column < SIZE - 1; column++) {
                double inflow = east_flow[row][column - 1] - east_flow[row][column] + south_flow[row - 1][column]
                                - south_flow[row][column];
                depth[row][column] = fmax(0, depth[row][column] + step_s * inflow / CELL_M);
                max_depth = fmax(max_depth, depth[row][column]);
            }
    }
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++)
            loss += sqrt(depth[row][column]);
    return get_leading_bits(loss);
}
