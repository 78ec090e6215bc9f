/* The exponent of 0 and of a NaN is the smallest integer, as on x86-64. */
#include <limits.h>

#define DEFINE_EXPONENT(name, type, result_type, minimum)         \
    result_type __real_##name(type value);                        \
    result_type __wrap_##name(type value) {                       \
        result_type exponent = __real_##name(value);              \
        return value == 0 || value != value ? minimum : exponent; \
    }
#define DEFINE_EXPONENTS(name, ...)                \
    DEFINE_EXPONENT(name, double, __VA_ARGS__)     \
    DEFINE_EXPONENT(name##f, float, __VA_ARGS__)   \
    DEFINE_EXPONENT(name##l, long double, __VA_ARGS__)

DEFINE_EXPONENTS(ilogb, int, INT_MIN)
DEFINE_EXPONENTS(llogb, long, LONG_MIN)
