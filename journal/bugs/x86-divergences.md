# Differences from x86-64 changed payouts

**Found by** the tester of the machine, a model. A division by zero paid 80,001.00, `(int)NaN` as an index paid the limit, Fortran's
`min(max(NaN, 0), cover)` paid 0.00 for 250,000.00, and `f(read(), read())` paid 0.00 for 75,000.00.

**Cause.** RISC-V defines results where x86-64 traps or defines other ones, and the languages leave the choice open.

**Fix.** The first three fail the job with `ebreak`. In C and C++ the compiler's `float-cast-overflow` check covers casts, which
[the plugin inserts](sanitizer-reorders-operands.md) for gcc. The SDK's `rewrite.awk` checks divisions in all languages, and
Fortran's conversions, `min` and `max`. `division.c` and `arithmetic.c` do so for `div`, 128-bit divisions, `lround` and `lrint`. Checking C's casts in the assembly was rejected,
because compilers may execute a conversion before the condition that guards it. In Fortran that can fail a valid job, visibly.

**The order of arguments.** gcc takes it from `PUSH_ARGS_REVERSED`, a constant of the target that no option sets, and the assembly no longer
shows which calls were arguments. One loop of the gimplifier uses that constant, so the SDK's plugin runs the same loop backwards first. That covers
class arguments, and leaves the orders that C++ defines. clang evaluates left to right on both processors. Refusing every call with two calls among its
arguments was rejected: it would refuse `hypot(sin(x), cos(x))`. The compiler of machine version 1 has no package of plugin headers, and keeps its order.

**Elsewhere.** `ilogb` and `llogb` of 0 and of a NaN now give x86-64's values. The sign of `fmax(0.0, -0.0)` has no native value to match:
for both orders of the operands, gcc 12 prints `-0 0` at `-O0` and `-0 -0` at `-O2`, and clang 14 prints `0 -0` and `0 0`. The results compare
equal, and failing on them would refuse every clamp of `-0.0` at zero.

**Cost.** Up to 4 instructions per division, conversion, or Fortran `min` or `max`, on the usual path: 0 to 9% more steps in seven
of the floating-point benchmarks. A cast of a negative number to an
unsigned type now fails the job; it gave 0, where x86-64 wraps around. The plugin needs two more packages. Without them a build warns instead of failing,
so that an installation of release 0.4.0 keeps working.

**Tests.** `invalid_arithmetic_fails_a_c_model`, `invalid_arithmetic_fails_a_fortran_model`, `gcc_evaluates_arguments_in_the_order_of_x86_64`.
