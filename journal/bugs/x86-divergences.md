# Differences from x86-64 changed payouts

**Found by** the tester of the machine, a model. A division by zero paid 80,001.00, `(int)NaN` as an index paid the limit, Fortran's
`min(max(NaN, 0), cover)` paid 0.00 for 250,000.00, and `f(read(), read())` paid 0.00 for 75,000.00.

**Cause.** RISC-V defines results where x86-64 traps or defines other ones, and the languages leave the choice open.

**Fix.** The first three fail the job with `ebreak`. In C and C++ the compiler's `float-cast-overflow` check covers casts. gfortran has no such
check, and gcc's check of divisions omits the smallest integer by -1, so the SDK's `rewrite.awk` checks divisions in all languages, and
Fortran's conversions, `min` and `max`. `division.c` and `arithmetic.c` do so for `div`, 128-bit divisions, `lround` and `lrint`. Checking C's casts in the assembly was rejected,
because compilers may execute a conversion before the condition that guards it. In Fortran that can fail a valid job, visibly.

**The order of arguments is open.** gcc takes it from `PUSH_ARGS_REVERSED`, a constant of the target that is compiled into `cc1`. No option
sets it; `-fstrong-eval-order` does not cover a call's arguments. The assembly no longer shows which calls were arguments. There is also no
single native outcome: clang evaluates left to right on x86-64, as both compilers do here. Refusing every call with two calls among its
arguments would refuse `hypot(sin(x), cos(x))`. A fix is possible: a reviewing model's gcc plugin of 25 lines reversed scalar arguments in two tests.
It was not adopted, because it leaves class arguments, changes every call of every model, and needs a build for each gcc release.
docs/own-model.md lists the difference.

**Cost.** Up to 4 instructions per division, conversion, or Fortran `min` or `max`, on the usual path: 0 to 9% more steps in seven
of the floating-point benchmarks. A cast of a negative number to an
unsigned type now fails the job; it gave 0, where x86-64 wraps around.

**Tests.** `invalid_arithmetic_fails_a_c_model`, `invalid_arithmetic_fails_a_fortran_model`, and, expected to fail,
`gcc_evaluates_arguments_in_the_order_of_x86_64`.
