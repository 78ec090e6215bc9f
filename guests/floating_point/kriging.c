/* Kriging of rain gauges: a Cholesky factorization and triangular solves, whose sums are chains of dependent additions. */
#define DEFAULT_ITERATION_COUNT 200
#include "benchmark.h"

#define GAUGE_COUNT 400

static double factor[GAUGE_COUNT][GAUGE_COUNT], east[GAUGE_COUNT], north[GAUGE_COUNT], weights[GAUGE_COUNT];

/* The spherical covariance model. */
static double compute_covariance(double east_offset, double north_offset) {
    double distance = sqrt(east_offset * east_offset + north_offset * north_offset) / 0.4;
    return distance < 1 ? 1 - 1.5 * distance + 0.5 * distance * distance * distance : 0;
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (int row = 0; row < GAUGE_COUNT; row++) {
        east[row] = sample_uniform(random_state);
        north[row] = sample_uniform(random_state);
        for (int column = 0; column <= row; column++) {
            double sum = compute_covariance(east[row] - east[column], north[row] - north[column]);
            for (int inner = 0; inner < column; inner++)
                sum -= factor[row][inner] * factor[column][inner];
            factor[row][column] = column < row ? sum / factor[column][column] : sqrt(sum + 0.01);
        }
    }
    double variance_sum = 0;
    for (int site = 0; site < 40; site++) {
        double site_east = sample_uniform(random_state), site_north = sample_uniform(random_state);
        for (int row = 0; row < GAUGE_COUNT; row++) {
            double sum = compute_covariance(east[row] - site_east, north[row] - site_north);
            for (int column = 0; column < row; column++)
                sum -= factor[row][column] * weights[column];
            weights[row] = sum / factor[row][row];
            variance_sum += weights[row] * weights[row];
        }
    }
    return get_bits(variance_sum);
}
