/* The C library's divisions, with the checks that a model's own code gets. A model may define these names itself. */
#include <stdlib.h>

#define DEFINE_DIVISION(name, type)                                    \
    __attribute__((weak)) name##_t name(type dividend, type divisor) { \
        return (name##_t){dividend / divisor, dividend % divisor};     \
    }

DEFINE_DIVISION(div, int)
DEFINE_DIVISION(ldiv, long)
DEFINE_DIVISION(lldiv, long long)
