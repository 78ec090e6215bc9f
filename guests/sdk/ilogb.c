/* The exponent of 0 and of a NaN is the smallest integer, as on x86-64. */
#include <limits.h>

#include "gerdt_float_types.h"

#define DEFINE_EXPONENT(name, type, result_type, minimum)         \
    result_type __real_##name(type value);                        \
    result_type __wrap_##name(type value) {                       \
        result_type exponent = __real_##name(value);              \
        return value == 0 || value != value ? minimum : exponent; \
    }

FOR_EACH_FLOAT_TYPE(DEFINE_EXPONENT, ilogb, int, INT_MIN)
FOR_EACH_FLOAT_TYPE(DEFINE_EXPONENT, llogb, long, LONG_MIN)
