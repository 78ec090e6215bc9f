# A guarded conversion of a NaN failed the job

- **Found by:** The tester of compilers, a model. The second row appeared while reproducing the first.
- **Symptom:** Each of these failed with `ebreak` although its condition was false.
- **Cause:** `rewrite.awk` checks an instruction where the compiler has put it, and the compiler assumes that it cannot trap.

| Model | Moved by | Fix |
|---|---|---|
| Fortran's `int(x)` under an `if` in a loop | Loop-invariant motion | `-fno-tree-loop-im` |
| `if (x > 0) n = nint(x, 8)`, or `lround` with `-fno-math-errno` | If-conversion | `-fno-if-conversion` and `-fno-if-conversion2` |
| clang's `(long)floor(x)`, `ceil`, `round`, `lround` or `lrint` under an `if` in a loop | Loop-invariant motion | They are calls, not builtins |
| clang's `signbit(x) ? -2.0 : 2.0` there | The same, after folding to `copysign` | A volatile operand |
| `where (mask) n = floor(x)`, or `max`, of a scalar `x` | gfortran's front end | [masked-scalar-nan-fails](masked-scalar-nan-fails.md) |

- **Wrong guesses:** `-fno-if-conversion` alone fixed only some programs. `-fmove-loop-invariants` halved the cost, but hoisted `nint`.
- **Cost:** A Fortran stencil on module arrays, with a condition in its loop, takes 22% more steps. A matrix product takes as many as before.
- **Tests:** `a_guarded_conversion_of_a_nan_does_not_fail_a_c_model`, `a_guarded_conversion_of_a_nan_does_not_fail_a_fortran_model`.
