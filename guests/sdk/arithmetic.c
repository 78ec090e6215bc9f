/* The C library's divisions and conversions to integers, with the checks that a model's own code gets. */
#include <stdlib.h>

#define DEFINE_DIVISION(name, type) \
    name##_t __wrap_##name(type dividend, type divisor) { return (name##_t){dividend / divisor, dividend % divisor}; }

DEFINE_DIVISION(div, int)
DEFINE_DIVISION(ldiv, long)
DEFINE_DIVISION(lldiv, long long)

#define DEFINE_CONVERSION(name, type)              \
    long __real_##name(type value);                \
    long __wrap_##name(type value) {               \
        if (!(value >= -0x1p63 && value < 0x1p63)) \
            __builtin_trap();                      \
        return __real_##name(value);               \
    }
#define DEFINE_CONVERSIONS(name) \
    DEFINE_CONVERSION(name, double) DEFINE_CONVERSION(name##f, float) DEFINE_CONVERSION(name##l, long double)

DEFINE_CONVERSIONS(lround)
DEFINE_CONVERSIONS(llround)
DEFINE_CONVERSIONS(lrint)
DEFINE_CONVERSIONS(llrint)
