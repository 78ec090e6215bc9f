/* compile.sh includes this in each source of clang, which would expand these builtins to unchecked integer instructions.
 * Unless the sign is a constant, they call the library's functions, which copysign.c checks. */
#ifndef __ASSEMBLER__
#pragma clang system_header

double gerdt_copysign(double, double) __asm__("copysign");
float gerdt_copysignf(float, float) __asm__("copysignf");
long double gerdt_copysignl(long double, long double) __asm__("copysignl");

#define __builtin_copysign(x, ...) \
    (__builtin_constant_p(__VA_ARGS__) ? __builtin_copysign(x, __VA_ARGS__) : gerdt_copysign(x, __VA_ARGS__))
#define __builtin_copysignf(x, ...) \
    (__builtin_constant_p(__VA_ARGS__) ? __builtin_copysignf(x, __VA_ARGS__) : gerdt_copysignf(x, __VA_ARGS__))
#define __builtin_copysignl(x, ...) \
    (__builtin_constant_p(__VA_ARGS__) ? __builtin_copysignl(x, __VA_ARGS__) : gerdt_copysignl(x, __VA_ARGS__))
#endif
