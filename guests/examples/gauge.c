/* A flood cover on a river gauge. The same model is here in C++, Fortran and Rust.
 *
 * Input:  "LEVEL_M SITE_VALUE DEDUCTIBLE", such as "3.2 250000 5000".
 * Data:   the ground elevation of each insured site in metres, one per line.
 * Result: each site's damage in percent.
 * Payout: the sites' total damage less the deductible. */
#include <math.h>
#include <stdio.h>

int main(void) {
    double level_m, site_value, deductible, elevation_m, loss = 0;
    FILE *sites = fopen("data", "r");
    if (!sites || scanf("%lf %lf %lf", &level_m, &site_value, &deductible) != 3)
        return 1;
    while (fscanf(sites, "%lf", &elevation_m) == 1) {
        double damage_ratio = elevation_m >= level_m ? 0 : 1 - exp((elevation_m - level_m) / 2);
        printf("%6.2f\n", 100 * damage_ratio);
        loss += site_value * damage_ratio;
    }
    if (!feof(sites))
        return 2;
    fprintf(stderr, "loss before the deductible: %.2f\n", loss);
    fprintf(fopen("payout_minor_units", "w"), "%f\n", 100 * (loss - deductible));
    return 0;
}
