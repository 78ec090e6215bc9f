/* Keeps more values live than there are registers, across each kind of instruction that the SDK checks. */
#include <stdio.h>

#define FOR_4(action, prefix) action(prefix##0) action(prefix##1) action(prefix##2) action(prefix##3)
#define FOR_16(action, prefix) FOR_4(action, prefix##0) FOR_4(action, prefix##1) FOR_4(action, prefix##2) FOR_4(action, prefix##3)
#define FOR_EACH(action) FOR_16(action, 1) FOR_16(action, 2)

#define DEFINE(number) long value_##number = seed * number;
#define DIVIDE(number) value_##number += value_##number / divisor;
#define COPY_SIGN(number) value_##number += (long)__builtin_copysign(index, value_##number);
#define ALLOCATE(number) value_##number += *(volatile char *)__builtin_memset(__builtin_alloca(divisor), 1, 1);
#define ACCUMULATE(number) checksum = 31 * checksum + value_##number;

static volatile long seed = 7;

int main(void) {
    long divisor = seed;
    FOR_EACH(DEFINE)
    for (long index = 0; index < seed; index++) {
        FOR_EACH(DIVIDE)
        FOR_EACH(COPY_SIGN)
        FOR_EACH(ALLOCATE)
    }
    unsigned long checksum = 0;
    FOR_EACH(ACCUMULATE)
    printf("%lu", checksum);
}
