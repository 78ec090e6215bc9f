/* The libraries' conversions to integers, 128-bit divisions and copysign, with the checks that a model's own code gets. */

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
#define DEFINE_CONVERSIONS(name) \
    DEFINE_CONVERSION(name, double) DEFINE_CONVERSION(name##f, float) DEFINE_CONVERSION(name##l, long double)

DEFINE_CONVERSIONS(lround)
DEFINE_CONVERSIONS(llround)
DEFINE_CONVERSIONS(lrint)
DEFINE_CONVERSIONS(llrint)

#define DEFINE_SIGN_COPY(name, type)                              \
    type __real_##name(type magnitude, type sign);                \
    type __wrap_##name(type magnitude, type sign) {               \
        if (__builtin_isnan(sign) && !__builtin_isnan(magnitude)) \
            __builtin_trap();                                     \
        return __real_##name(magnitude, sign);                    \
    }

DEFINE_SIGN_COPY(copysign, double)
DEFINE_SIGN_COPY(copysignf, float)
DEFINE_SIGN_COPY(copysignl, long double)
