/* Input: "LOSS CONVERSION". Pays the loss after that conversion. */
#include "gerdt.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

#define PAY_IF_NAMED(conversion, value) \
    if (!strcmp(name, " " #conversion)) \
    gerdt_set_payout(value)

int main(void) {
    char *name;
    double loss = strtod(gerdt_get_input(), &name);
    PAY_IF_NAMED(double, loss);
    PAY_IF_NAMED(float, (float)loss);
    PAY_IF_NAMED(llround, llround(loss));
    PAY_IF_NAMED(int64_t, (int64_t)loss);
    PAY_IF_NAMED(int, (int)loss);
    PAY_IF_NAMED(uint64_t, (uint64_t)loss);
    PAY_IF_NAMED(unsigned, (unsigned)loss);
    return 0;
}
