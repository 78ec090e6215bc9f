/* Debris carried by a velocity field, in single precision: conversions between floats and indices, and gathers. */
#define DEFAULT_ITERATION_COUNT 200
#include "benchmark.h"

#define SIZE 256
#define PARTICLE_COUNT 20000

struct vector {
    float x, y;
};

static struct vector velocities[SIZE][SIZE], particles[PARTICLE_COUNT];

static struct vector interpolate_velocity(float x, float y) {
    float left = floorf(x), top = floorf(y), right_weight = x - left, bottom_weight = y - top;
    struct vector sum = {0, 0};
    for (int corner = 0; corner < 4; corner++) {
        struct vector velocity = velocities[((int)top + corner / 2) & (SIZE - 1)][((int)left + corner % 2) & (SIZE - 1)];
        float weight = (corner % 2 ? right_weight : 1 - right_weight) * (corner / 2 ? bottom_weight : 1 - bottom_weight);
        sum.x += weight * velocity.x;
        sum.y += weight * velocity.y;
    }
    return sum;
}

static struct vector sample_vector(uint64_t *random_state, float scale) {
    float x = (float)sample_uniform(random_state), y = (float)sample_uniform(random_state);
    return (struct vector){scale * (x - 0.3f), scale * (y - 0.5f)};
}

static uint64_t run_iteration(uint64_t *random_state) {
    for (int index = 0; index < SIZE * SIZE; index++)
        velocities[index / SIZE][index % SIZE] = sample_vector(random_state, 3);
    for (int index = 0; index < PARTICLE_COUNT; index++)
        particles[index] = sample_vector(random_state, SIZE);
    double distance_sum = 0;
    for (int step = 0; step < 10; step++)
        for (struct vector *particle = particles; particle < particles + PARTICLE_COUNT; particle++) {
            struct vector first = interpolate_velocity(particle->x, particle->y);
            struct vector second = interpolate_velocity(particle->x + first.x / 2, particle->y + first.y / 2);
            particle->x += second.x;
            particle->y += second.y;
            distance_sum += sqrtf(second.x * second.x + second.y * second.y);
        }
    return get_bits(distance_sum);
}
