/* Monte Carlo simulation of a river behind a levee, with unpredictable branches.
 * One iteration simulates one season. */
#include "kernel.h"

#define SEASON_DAYS 90
#define SOIL_CAPACITY 400
#define LEVEE_HEIGHT 900

/* Returns one season's flood loss. */
static uint64_t simulate_season(uint64_t *random_state) {
    uint64_t soil_moisture = 0, river_level = 0, loss = 0;
    int is_raining = 0;
    for (int day = 0; day < SEASON_DAYS; day++) {
        uint64_t sample = generate_random(random_state);
        is_raining = (sample & 255) < (is_raining ? 170u : 70u);
        if (is_raining) {
            uint64_t rainfall = sample >> 8 & 127;
            if ((sample >> 16 & 15) == 0)
                rainfall *= 2 + (sample >> 20 & 7);
            soil_moisture += rainfall;
            if (soil_moisture > SOIL_CAPACITY) {
                river_level += soil_moisture - SOIL_CAPACITY;
                soil_moisture = SOIL_CAPACITY;
            }
        } else {
            soil_moisture -= soil_moisture >> 3;
        }
        if (river_level > LEVEE_HEIGHT) {
            uint64_t overflow = river_level - LEVEE_HEIGHT;
            int is_breached = (sample >> 32 & 1023) < overflow;
            loss += is_breached ? overflow * overflow / (1 + (sample >> 58)) : overflow;
            river_level = LEVEE_HEIGHT;
        }
        river_level -= river_level >> 4;
    }
    return loss + river_level;
}

int main(void) {
    struct kernel_input input = read_input();
    uint64_t random_state = seed_random(input.seed), checksum = random_state;
    for (uint64_t iteration = 0; iteration < input.iteration_count; iteration++)
        checksum = mix_bits(checksum + simulate_season(&random_state));
    write_output(checksum, input.result_bytes);
    return 0;
}
