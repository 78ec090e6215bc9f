/* Samples a terrain model, the batch's data file, and pays one cent per flooded sample.
 * Input: "WATER_LEVEL SAMPLE_COUNT". Result: the number of samples at each elevation. */
#include "gerdt.h"
#include <stdlib.h>

#define ELEVATION_COUNT 256

int main(void) {
    char *remainder;
    uint64_t water_level = strtoul(gerdt_get_input(), &remainder, 10);
    uint64_t sample_count = strtoul(remainder, NULL, 10);
    if (water_level >= ELEVATION_COUNT || gerdt_get_data_length() == 0) return 1;

    const uint8_t *elevations = gerdt_get_data();
    uint64_t *histogram = gerdt_get_result_buffer();
    uint64_t random_state = water_level, flooded_count = 0;
    for (uint64_t index = 0; index < sample_count; index++) {
        random_state = random_state * 6364136223846793005u + 1442695040888963407u;
        uint8_t elevation = elevations[(random_state >> 32) % gerdt_get_data_length()];
        histogram[elevation]++;
        flooded_count += elevation < water_level;
    }
    gerdt_set_result_length(ELEVATION_COUNT * sizeof *histogram);
    gerdt_set_payout(flooded_count);
    return 0;
}
