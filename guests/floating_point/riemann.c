/* A dam break by finite volumes with an HLL Riemann solver, in single precision: divisions, square roots and branches. */
#define DEFAULT_ITERATION_COUNT 150
#include "benchmark.h"

#define SIZE 256
#define GRAVITY 9.81f

struct cell {
    float depth, along, across;
};

static struct cell cells[SIZE][SIZE], fluxes[SIZE];

static struct cell compute_physical_flux(struct cell cell, float velocity) {
    return (struct cell){cell.along, cell.along * velocity + GRAVITY / 2 * cell.depth * cell.depth, cell.across * velocity};
}

static struct cell solve_riemann_problem(struct cell left, struct cell right) {
    float left_velocity = left.along / left.depth, right_velocity = right.along / right.depth;
    float left_celerity = sqrtf(GRAVITY * left.depth), right_celerity = sqrtf(GRAVITY * right.depth);
    float low = left_velocity - left_celerity, high = right_velocity + right_celerity;
    if (right_velocity - right_celerity < low)
        low = right_velocity - right_celerity;
    if (left_velocity + left_celerity > high)
        high = left_velocity + left_celerity;
    struct cell left_flux = compute_physical_flux(left, left_velocity), right_flux = compute_physical_flux(right, right_velocity);
    if (low >= 0)
        return left_flux;
    if (high <= 0)
        return right_flux;
    float scale = 1 / (high - low);
#define BLEND(field) (high * left_flux.field - low * right_flux.field + low * high * (right.field - left.field)) * scale
    return (struct cell){BLEND(depth), BLEND(along), BLEND(across)};
}

static struct cell swap_axes(struct cell cell) { return (struct cell){cell.depth, cell.across, cell.along}; }

static uint64_t run_iteration(uint64_t *random_state) {
    const float step_ratio = 0.03f;
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++)
            cells[row][column] = (struct cell){((row / 32 + column / 48) % 3 ? 0.2f : 5) + (float)sample_uniform(random_state) / 8, 0, 0};
    for (int sweep = 0; sweep < 16; sweep++) {
        for (int row = 0; row < SIZE; row++) {
            for (int column = 0; column < SIZE; column++)
                fluxes[column] = solve_riemann_problem(cells[row][column], cells[row][(column + 1) % SIZE]);
            for (int column = 0; column < SIZE; column++) {
                struct cell *cell = &cells[row][column], inflow = fluxes[(column + SIZE - 1) % SIZE], outflow = fluxes[column];
                cell->depth += step_ratio * (inflow.depth - outflow.depth);
                cell->along += step_ratio * (inflow.along - outflow.along);
                cell->across += step_ratio * (inflow.across - outflow.across);
            }
        }
        for (int row = 0; row < SIZE; row++)
            for (int column = 0; column <= row; column++) {
                struct cell cell = cells[row][column];
                cells[row][column] = swap_axes(cells[column][row]);
                cells[column][row] = swap_axes(cell);
            }
    }
    double energy = 0;
    for (int row = 0; row < SIZE; row++)
        for (int column = 0; column < SIZE; column++)
            energy += cells[row][column].along * cells[row][column].along / cells[row][column].depth;
    return get_bits(energy);
}
