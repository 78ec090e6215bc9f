/* Input: "COUNT WEIGHT DEPTH". Sums the expression LOSS over COUNT sites, if WEIGHT is positive. */
#define _GNU_SOURCE
#include <math.h>
#include <stdio.h>

int main(void) {
    int count, weight;
    double depth;
    if (scanf("%d %d %lf", &count, &weight, &depth) != 3)
        return 1;
    volatile int site_weight = weight;
    __typeof__(LOSS) sum = 100;
    for (int index = 0; index < count; index++)
        if (site_weight > 0)
            sum += LOSS;
    printf("%.0f", (double)sum);
}
