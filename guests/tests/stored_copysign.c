/* Input: the digits VARIANT and DIVISOR. The result is 1 if that variant of copysign(2, -DIVISOR / DIVISOR) is -2. */
#include "gerdt.h"

#include <math.h>

static volatile double stored, expected = __builtin_copysign(2, -1);
static volatile float stored_float;

int main(void) {
    const char *input = gerdt_get_input();
    volatile double divisor = input[1] - '0', sign = -divisor / divisor;
    volatile float float_sign = sign;
    switch (input[0]) {
    case '0': stored = copysign(2, sign); break;
    case '1': stored = stored_float = copysignf(2, float_sign); break;
    case '2': stored = copysignl(2, sign); break;
    case '3': stored = __builtin_copysign(2, sign); break;
    case '4': stored = stored_float = __builtin_copysignf(2, float_sign); break;
    case '5': stored = __builtin_copysignl(2, sign); break;
    }
    *(char *)gerdt_get_result_buffer() = '0' + (stored == expected);
    gerdt_set_result_length(1);
}
