/* A Monte Carlo catastrophe model that spends its time in libm: exp, log, pow, cos, tanh and erfc. */
#define DEFAULT_ITERATION_COUNT 300
#include "benchmark.h"

static double sample_normal(uint64_t *random_state) {
    double radius = sqrt(-2 * log(sample_uniform(random_state)));
    return radius * cos(2 * M_PI * sample_uniform(random_state));
}

static uint64_t run_iteration(uint64_t *random_state) {
    double total_loss = 0;
    for (int event = 0; event < 4000; event++) {
        /* The peak discharge has a generalized extreme value distribution. */
        double discharge = 800 + 2000 * (pow(-log(sample_uniform(random_state) * 0.999999), -0.15) - 1);
        double stage_m = discharge > 0 ? 0.2 * pow(discharge, 0.42) : 0, common_factor = sample_normal(random_state);
        for (int site = 0; site < 16; site++) {
            double noise = 0.6 * common_factor + 0.8 * sample_normal(random_state);
            double depth_m = stage_m * exp(0.2 * noise) - (2.5 + 0.1 * site);
            double breach_probability = erfc(-depth_m * M_SQRT1_2) / 2;
            if (depth_m > 0)
                total_loss += fmin(250000 * breach_probability * tanh(depth_m / 2), 200000);
        }
    }
    return get_leading_bits(total_loss);
}
