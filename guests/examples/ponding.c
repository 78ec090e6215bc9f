/* Stands for an existing model, which knows nothing of Gerdt: ponding TERRAIN.asc LEVEL_M DEPTHS.asc
 * It fills an ESRI ASCII grid of elevations to a water level, and writes the grid of depths. */
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char **arguments) {
    FILE *terrain = argument_count == 4 ? fopen(arguments[1], "r") : NULL;
    FILE *depths = terrain ? fopen(arguments[3], "w") : NULL;
    if (!depths)
        return fputs("usage: ponding TERRAIN.asc LEVEL_M DEPTHS.asc\n", stderr), 1;
    double header[6], level_m = atof(arguments[2]), elevation_m;
    for (int index = 0; index < 6; index++) {
        char name[32];
        if (fscanf(terrain, "%31s %lf", name, &header[index]) != 2)
            return 1;
        fprintf(depths, "%s %.10g\n", name, header[index]);
    }
    long column_count = header[0], cell_count = column_count * header[1];
    for (long index = 1; index <= cell_count; index++) {
        if (fscanf(terrain, "%lf", &elevation_m) != 1)
            return 1;
        double depth_m = elevation_m == header[5] ? header[5] : elevation_m < level_m ? level_m - elevation_m : 0;
        fprintf(depths, "%.3f%c", depth_m, index % column_count ? ' ' : '\n');
    }
    printf("%ld cells\n", cell_count);
    return fclose(depths) != 0;
}
