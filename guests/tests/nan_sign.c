/* Input: "METHOD FLOW AREA". Prints FLOW / AREA, and pays its sign bit as a double (d) or a float (f), or else whether it is a NaN. */
#include "gerdt.h"

#include <fenv.h>
#include <math.h>
#include <stdio.h>
#include <string.h>

int main(void) {
    char method[8];
    double flow, area;
    if (scanf("%7s %lf %lf", method, &flow, &area) != 3)
        return 1;
    /* This invalid operation makes the sample run each job twice. */
    volatile double unused = 0;
    unused /= unused;
    volatile union { double value; int64_t bits; } wide = {flow / area};
    volatile union { float value; int32_t bits; } narrow = {(float)flow / (float)area};
    printf("%f", wide.value);
    if (!strcmp(method, "d_clear"))
        feclearexcept(FE_ALL_EXCEPT);
    if (!strcmp(method, "exit") && wide.bits < 0)
        return 1;
    int64_t previous_bits = wide.bits;
    if (!strcmp(method, "d_sum") || !strcmp(method, "d_xor"))
        wide.value += area;
    if (!strcmp(method, "d_xor"))
        wide.bits ^= previous_bits;
    gerdt_set_payout(*method == 'd' ? wide.bits < 0 : *method == 'f' ? narrow.bits < 0 : isnan(wide.value) != 0);
}
