/* Input: "FUNCTION LEFT RIGHT". Prints the result of that _FloatN function for LEFT / RIGHT. */
#define _GNU_SOURCE
#include <math.h>
#include <stdio.h>
#include <string.h>

#define PRINT_RESULT(function, ...) \
    if (!strcmp(name, #function))   \
        printf("%ld", (long)function(__VA_ARGS__));
#define PRINT_RESULTS(suffix)                   \
    PRINT_RESULT(copysign##suffix, 2, quotient) \
    PRINT_RESULT(lround##suffix, quotient)      \
    PRINT_RESULT(llround##suffix, quotient)     \
    PRINT_RESULT(lrint##suffix, quotient)       \
    PRINT_RESULT(llrint##suffix, quotient)      \
    PRINT_RESULT(ilogb##suffix, quotient)       \
    PRINT_RESULT(llogb##suffix, quotient)

int main(void) {
    char name[32];
    double left, right;
    if (scanf("%31s %lf %lf", name, &left, &right) != 3)
        return 1;
    double quotient = left / right;
    PRINT_RESULTS(f32) PRINT_RESULTS(f32x) PRINT_RESULTS(f64) PRINT_RESULTS(f64x) PRINT_RESULTS(f128)
}
