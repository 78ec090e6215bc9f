/* The library's copysign, with the check that a model's own code gets. */
#include "gerdt_float_types.h"

#define DEFINE_SIGN_COPY(name, type)                              \
    type __real_##name(type magnitude, type sign);                \
    type __wrap_##name(type magnitude, type sign) {               \
        if (__builtin_isnan(sign) && !__builtin_isnan(magnitude)) \
            __builtin_trap();                                     \
        return __real_##name(magnitude, sign);                    \
    }

FOR_EACH_FLOAT_TYPE(DEFINE_SIGN_COPY, copysign)
