/* Input: "OPERATION LEFT RIGHT". Prints the result. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define PRINT_IF_NAMED(operation, value) \
    if (!strcmp(name, #operation))       \
    printf("%ld\n", (long)(value))

static long read_integer(void) {
    long value;
    return scanf("%ld", &value) == 1 ? value : 0;
}

__attribute__((noinline)) static long subtract(long left, long right) { return left - right; }

__attribute__((noinline)) static double sum_trends(const volatile long *step, double trend) {
    double sum = 0;
    for (long index = 0; index < 3; index++)
        sum += *step > 0 && !isnan(trend) ? copysign(1, trend) : *step;
    return sum;
}

int main(void) {
    char name[32], left_text[32];
    if (scanf("%31s %31s", name, left_text) != 2)
        return 1;
    long left = atol(left_text), right = read_integer();
    double number = atof(left_text);
    PRINT_IF_NAMED(divide, left / right);
    PRINT_IF_NAMED(divide_int, (int)left / (int)right);
    PRINT_IF_NAMED(remainder, left % right);
    PRINT_IF_NAMED(remainder_unsigned, (unsigned)left % (unsigned)right);
    PRINT_IF_NAMED(divide_wide, ((__int128)left << 64) / right >> 64);
    PRINT_IF_NAMED(divide_wide_unsigned, ((unsigned __int128)left << 64) / right >> 64);
    PRINT_IF_NAMED(ldiv, ldiv(left, right).quot);
    PRINT_IF_NAMED(int, (int)number);
    PRINT_IF_NAMED(unsigned, (unsigned)number);
    PRINT_IF_NAMED(long, (long)(float)number);
    PRINT_IF_NAMED(floor, floor(number));
    PRINT_IF_NAMED(ceilf, ceilf(number));
    PRINT_IF_NAMED(lround, lround(number));
    PRINT_IF_NAMED(llrintf, llrintf(number));
    PRINT_IF_NAMED(fmax, fmax(number, right));
    PRINT_IF_NAMED(copysign, copysign(2, number / right));
    PRINT_IF_NAMED(copysign_nan, isnan(copysign(number * 3, number)) != 0);
    PRINT_IF_NAMED(copysign_guarded, sum_trends(&right, number));
    PRINT_IF_NAMED(signbit, signbit(number / right) != 0);
    PRINT_IF_NAMED(signbit_float, signbit((float)number) != 0);
    PRINT_IF_NAMED(sign_of_bits, ((union { double value; long bits; }){number / right}).bits < 0);
    PRINT_IF_NAMED(ilogb, ilogb(number));
    PRINT_IF_NAMED(ilogbf, ilogbf(number) == FP_ILOGB0);
    PRINT_IF_NAMED(argument_order, subtract(read_integer(), read_integer()));
}
