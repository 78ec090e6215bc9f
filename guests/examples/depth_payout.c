/* A payout routine that pays a share of the insured value by the water's depth at one site.
 *
 * Input: GRID X Y INSURED_MINOR_UNITS. GRID is the ESRI ASCII grid of depths in metres that the model has written.
 * The file depth_table.txt has lines of "DEPTH_M PERCENT" by ascending depth. The last depth that is reached pays. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <strings.h>

static _Noreturn void fail(const char *message) {
    fprintf(stderr, "depth_payout: %s\n", message);
    exit(1);
}

static double read_field(FILE *grid, const char *expected_name) {
    char name[32];
    double value;
    if (fscanf(grid, "%31s %lf", name, &value) != 2 || strcasecmp(name, expected_name))
        fail("expected a header of ncols, nrows, xllcorner, yllcorner, cellsize and NODATA_value");
    return value;
}

static double read_depth(FILE *grid, double x, double y) {
    double column_count = read_field(grid, "ncols"), row_count = read_field(grid, "nrows");
    double west = read_field(grid, "xllcorner"), south = read_field(grid, "yllcorner");
    double cell_size = read_field(grid, "cellsize"), no_data = read_field(grid, "nodata_value");
    double column = floor((x - west) / cell_size), row = row_count - 1 - floor((y - south) / cell_size), depth_m = no_data;
    if (!(column >= 0 && column < column_count && row >= 0 && row < row_count))
        fail("the site is outside the grid");
    for (long remaining_count = row * column_count + column + 1; remaining_count > 0; remaining_count--)
        if (fscanf(grid, "%lf", &depth_m) != 1)
            fail("the grid ends before the site");
    if (depth_m == no_data || !isfinite(depth_m))
        fail("the grid has no depth at the site");
    return depth_m;
}

static double find_percent(FILE *table, double depth_m) {
    double percent = 0, previous_depth_m = -INFINITY, row_depth_m, row_percent;
    int field_count;
    while ((field_count = fscanf(table, "%lf %lf", &row_depth_m, &row_percent)) == 2) {
        if (!(row_depth_m > previous_depth_m && row_percent >= 0 && row_percent <= 100))
            fail("depth_table.txt needs ascending depths, and percentages from 0 to 100");
        previous_depth_m = row_depth_m;
        percent = depth_m >= row_depth_m ? row_percent : percent;
    }
    if (field_count != EOF || previous_depth_m == -INFINITY)
        fail("depth_table.txt needs lines of DEPTH_M PERCENT");
    return percent;
}

int main(void) {
    char path[1025], rest;
    double x, y, insured_minor_units;
    if (scanf("%1024s %lf %lf %lf %c", path, &x, &y, &insured_minor_units, &rest) != 4)
        fail("expected the input GRID X Y INSURED_MINOR_UNITS");
    FILE *grid = fopen(path, "r"), *table = fopen("depth_table.txt", "r"), *payout = fopen("payout_minor_units", "w");
    if (!grid || !table || !payout)
        fail("cannot open a file");
    double depth_m = read_depth(grid, x, y), percent = find_percent(table, depth_m);
    printf("%.3f m pays %g%%\n", depth_m, percent);
    fprintf(payout, "%f\n", insured_minor_units * percent / 100);
    return fclose(payout) != 0;
}
