/* Input: "ROW_COUNT COLUMN_COUNT WET_COUNT". Prints 4200 if the heap is intact. */
#include <stdio.h>
#include <stdlib.h>

#define LOSS_COUNT ((63u << 20) / sizeof(double))

__attribute__((noinline)) void fill_field(double *field, long wet_count) {
    for (long index = 0; index < wet_count; index++) field[index] = 1000;
}

__attribute__((noinline)) double simulate_flood(long row_count, long column_count, long wet_count) {
    double total = 0;
    double rain[wet_count], slope[row_count * column_count], friction[wet_count], soil[wet_count], flow[wet_count], width[wet_count];
    double speed[wet_count], area[wet_count], level[wet_count], bed[wet_count], inflow[wet_count], outflow[wet_count];
#define FOR_EACH_FIELD(APPLY) APPLY(rain) APPLY(slope) APPLY(friction) APPLY(soil) APPLY(flow) APPLY(width) \
    APPLY(speed) APPLY(area) APPLY(level) APPLY(bed) APPLY(inflow) APPLY(outflow)
#define FILL(field) fill_field(field, wet_count);
#define ADD(field) total += field[index];
    FOR_EACH_FIELD(FILL)
    for (long index = 0; index < wet_count; index++) { FOR_EACH_FIELD(ADD) }
    return total;
}

int main(void) {
    long row_count, column_count, wet_count;
    if (scanf("%ld %ld %ld", &row_count, &column_count, &wet_count) != 3) return 1;
    volatile double *losses = calloc(LOSS_COUNT, sizeof(double));
    losses[0] = 4200;
    if (simulate_flood(row_count, column_count, wet_count) <= 0) return 2;
    double total = 0;
    for (size_t index = 0; index < LOSS_COUNT; index++) total += losses[index];
    printf("%ld", (long)total);
}
