/* Compares the SDK's double arithmetic with the host's. The argument is the number of operand pairs. */
#include "v1/float.c"

#include <math.h>
#include <stdio.h>
#include <stdlib.h>

#include "../kernels/kernel.h"

double __real___adddf3(double left, double right) { return left + right; }
double __real___muldf3(double left, double right) { return left * right; }
double __real___divdf3(double left, double right) { return left / right; }
double __real_sqrt(double value) { return sqrt(value); }

/* Returns long runs of equal bits, which produce ties, and an exponent that is extreme or near that of `other`. */
static uint64_t generate_operand(uint64_t *random_state, uint64_t other) {
    uint64_t choice = mix_bits(generate_random(random_state)), bits = generate_random(random_state);
    uint64_t patterns[] = {0, UINT64_MAX, other, generate_random(random_state)};
    uint64_t fraction = patterns[choice >> 12 & 3] ^ bits >> choice % 64 << (choice >> 6) % 64;
    uint64_t exponents[] = {0, 64, EXPONENT_BIAS, EXPONENT_BIAS, other >> 52, other >> 52, (other >> 52) + bits % 70, bits};
    uint64_t exponent = (exponents[choice >> 14 & 7] + (choice >> 17) % 5 - 2) % 2048;
    return (choice & SIGN_BIT) | exponent << 52 | fraction << 12 >> 12;
}

int main(int argument_count, char **arguments) {
    uint64_t random_state = 1;
    for (long remaining_count = atol(arguments[argument_count - 1]); remaining_count > 0; remaining_count--) {
        double left = create_double(generate_operand(&random_state, random_state));
        double right = create_double(generate_operand(&random_state, get_bits(left)));
        double expected[] = {left + right, left - right, left * right, left / right, sqrt(left), sqrt(left * left)};
        double actual[] = {
            __wrap___adddf3(left, right), __wrap___subdf3(left, right), __wrap___muldf3(left, right),
            __wrap___divdf3(left, right), __wrap_sqrt(left),            __wrap_sqrt(left * left),
        };
        for (int index = 0; index < 6; index++)
            if (isnan(expected[index]) ? !isnan(actual[index]) : get_bits(actual[index]) != get_bits(expected[index])) {
                printf("operation %d on %a and %a gives %a, expected %a\n", index, left, right, actual[index], expected[index]);
                return EXIT_FAILURE;
            }
    }
}
