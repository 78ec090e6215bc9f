/* Classifies the number of its input in each type. It is valid C and C++. */
#include <math.h>
#include <stdio.h>

#define PRINT_CLASSES(value) printf("%d%d%d%d ", !!isfinite(value), !!isinf(value), !!isnormal(value), !!isnan(value))

int main(void) {
    char text[32];
    float single;
    double number;
    long double wide;
    if (scanf("%31s", text) != 1 || sscanf(text, "%f", &single) + sscanf(text, "%lf", &number) + sscanf(text, "%Lf", &wide) != 3)
        return 1;
    PRINT_CLASSES(single), PRINT_CLASSES(number), PRINT_CLASSES(wide);
}
