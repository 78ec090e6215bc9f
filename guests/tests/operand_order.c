/* The result shows the order in which the operands around a division or a cast are evaluated. */
#include "gerdt.h"

static long counter;

__attribute__((noinline)) static long get_next(void) { return 10 * ++counter; }

__attribute__((noinline)) static double get_real(void) { return get_next(); }

int main(void) {
    volatile long divisor = 10;
    char *result = (char *)gerdt_get_result_buffer();
    long division = get_next() - get_next() / divisor, cast = get_next() - (long)get_real();
    result[0] = division == 10 - 20 / 10 ? 'L' : 'R';
    result[1] = cast == 30 - 40 ? 'L' : 'R';
    gerdt_set_result_length(2);
    return 0;
}
