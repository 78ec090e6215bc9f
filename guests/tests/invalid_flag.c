/* Converts its first number to an int, which may set the invalid flag. It then takes the 128-bit root of a number that
 * falls to its second one, often enough that the engine translates the loop. */
#include <math.h>
#include <stdio.h>

int main(void) {
    double missing_value, level;
    if (scanf("%lf %lf", &missing_value, &level) != 2)
        return 1;
    printf("%d ", (int)missing_value);
    /* These clear and restore the flags. */
    printf("%.0Lf ", expl(level * level) + remainder(7, level));
    int count = 0;
    for (int index = 20000; index >= 0; index--)
        count += sqrtl(level + index) / 3 < 2;
    printf("%d", count);
}
