/* Compilers would classify a number by ordering it, which fails the job for a NaN. glibc's functions use `fclass`.
 * A constant keeps its builtin, so that it can initialize a static variable. */
#pragma GCC system_header
#include_next <math.h>

#if !defined __cplusplus && defined __MATH_TG && defined isinf && !defined GERDT_MATH_H
#define GERDT_MATH_H
#undef isinf
#define isinf(number) (__builtin_constant_p(number) ? __builtin_isinf_sign(number) : __MATH_TG((number), __isinf, (number)))
/* The optimizer of clang joins the tests of its builtin to a comparison that orders the number. */
#ifdef __clang__
#undef fpclassify
#undef isfinite
#undef isnormal
#define fpclassify(number)                                                                                              \
    (__builtin_constant_p(number) ? __builtin_fpclassify(FP_NAN, FP_INFINITE, FP_NORMAL, FP_SUBNORMAL, FP_ZERO, number) \
                                  : __MATH_TG((number), __fpclassify, (number)))
#define isfinite(number) (fpclassify(number) > FP_INFINITE)
#define isnormal(number) (fpclassify(number) == FP_NORMAL)
#endif
#endif
