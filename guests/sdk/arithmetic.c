/* The libraries' conversions to integers and 128-bit divisions, with the checks that a model's own code gets. */
#include "gerdt_float_types.h"

#define DEFINE_DIVISION(name)                                     \
    __int128 __real_##name(__int128 dividend, __int128 divisor);  \
    __int128 __wrap_##name(__int128 dividend, __int128 divisor) { \
        if (!divisor)                                             \
            __builtin_trap();                                     \
        return __real_##name(dividend, divisor);                  \
    }

DEFINE_DIVISION(__divti3)
DEFINE_DIVISION(__modti3)
DEFINE_DIVISION(__udivti3)
DEFINE_DIVISION(__umodti3)

#define DEFINE_CONVERSION(name, type)              \
    long __real_##name(type value);                \
    long __wrap_##name(type value) {               \
        if (!(value >= -0x1p63 && value < 0x1p63)) \
            __builtin_trap();                      \
        return __real_##name(value);               \
    }

FOR_EACH_FLOAT_TYPE(DEFINE_CONVERSION, lround)
FOR_EACH_FLOAT_TYPE(DEFINE_CONVERSION, llround)
FOR_EACH_FLOAT_TYPE(DEFINE_CONVERSION, lrint)
FOR_EACH_FLOAT_TYPE(DEFINE_CONVERSION, llrint)
