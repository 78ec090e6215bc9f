/* An example model: a parametric flood cover priced by Monte Carlo simulation, with libm.
 *
 * Input:  the text "GAUGE_LEVEL_M SUM_INSURED SAMPLE_COUNT", such as "3.2 250000 10000".
 * Data:   optional ground elevations of the insured sites, as little-endian uint16 centimetres.
 * Result: a histogram of the damage ratio, as CSV.
 * Payout: the sum insured times the mean damage ratio. */
#include "gerdt.h"

#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define BIN_COUNT 10
#define DEFAULT_ELEVATION_M 2.5
#define LEVEL_VOLATILITY 0.25

/* Returns a uniform sample in (0, 1]. */
static double sample_uniform(void) {
    static uint64_t state = 1;
    state = state * 6364136223846793005u + 1442695040888963407u;
    return ldexp((double)((state >> 11) + 1), -53);
}

static double sample_normal(void) {
    double radius = sqrt(-2 * log(sample_uniform()));
    return radius * cos(2 * M_PI * sample_uniform());
}

static double get_elevation_m(size_t sample_index) {
    const uint16_t *elevations_cm = gerdt_get_data();
    size_t site_count = gerdt_get_data_length() / sizeof *elevations_cm;
    return site_count ? elevations_cm[sample_index % site_count] / 100.0 : DEFAULT_ELEVATION_M;
}

int main(void) {
    double gauge_level_m, sum_insured, damage_sum = 0;
    int sample_count, histogram[BIN_COUNT + 1] = {0};
    char *input = strndup(gerdt_get_input(), gerdt_get_input_length());
    if (!input || sscanf(input, "%lf %lf %d", &gauge_level_m, &sum_insured, &sample_count) != 3)
        return 1;
    if (!isfinite(gauge_level_m) || !(sum_insured >= 0 && sum_insured < 1e15) || sample_count < 1)
        return 2;

    for (int index = 0; index < sample_count; index++) {
        double depth_m = gauge_level_m * exp(LEVEL_VOLATILITY * sample_normal()) - get_elevation_m(index);
        double damage_ratio = depth_m > 0 ? tanh(depth_m / 2) : 0;
        damage_sum += damage_ratio;
        histogram[(int)ceil(damage_ratio * BIN_COUNT)]++;
    }

    char *result = gerdt_get_result_buffer();
    int length = sprintf(result, "max_damage_ratio,sample_count\n");
    for (int bin = 0; bin <= BIN_COUNT; bin++)
        length += sprintf(result + length, "%.1f,%d\n", (double)bin / BIN_COUNT, histogram[bin]);
    gerdt_set_result_length(length);
    gerdt_set_payout(llround(100 * sum_insured * damage_sum / sample_count));
    return 0;
}
