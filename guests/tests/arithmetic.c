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

/* `value` is loop-invariant, and is evaluated only if `*step` is positive. */
#define DEFINE_GUARDED_SUM(name, value)                                                          \
    __attribute__((noinline)) long name(const volatile long *step, long count, double number) {  \
        long sum = 0;                                                                            \
        for (long index = 0; index < count; index++)                                             \
            if (*step > 0)                                                                       \
                sum += value;                                                                    \
        return sum;                                                                              \
    }

DEFINE_GUARDED_SUM(sum_rounded, (long)floor(number) + (long)ceil(number) + (long)round(number) + lround(number) + lrint(number))
DEFINE_GUARDED_SUM(sum_signs, (signbit(number) ? -2.0 : 2.0) > *step)

__attribute__((noinline)) long round_if_positive(double number) { return number > 0 ? lround(number) : 0; }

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
    PRINT_IF_NAMED(copysignl, copysignl(2, (long double)number / right));
    PRINT_IF_NAMED(copysignl_nan, isnan(copysignl(number * 3, number)) != 0);
    PRINT_IF_NAMED(rounded_guarded, sum_rounded(&right, strlen(name), number));
    PRINT_IF_NAMED(signbit_guarded, sum_signs(&right, strlen(name), number));
    PRINT_IF_NAMED(lround_guarded, round_if_positive(number));
    PRINT_IF_NAMED(signbit, signbit(number / right) != 0);
    PRINT_IF_NAMED(signbit_float, signbit((float)number) != 0);
    PRINT_IF_NAMED(sign_of_bits, ((union { double value; long bits; }){number / right}).bits < 0);
    PRINT_IF_NAMED(ilogb, ilogb(number));
    PRINT_IF_NAMED(ilogbf, ilogbf(number) == FP_ILOGB0);
    PRINT_IF_NAMED(argument_order, subtract(read_integer(), read_integer()));
}
