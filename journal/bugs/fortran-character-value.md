# A Fortran `character, value` reaches C without its sign

**Found by** the model that fixed [fortran-driver-unsigned-char](fortran-driver-unsigned-char.md), looking for the same mistake elsewhere. A C function
`int widen(char)` that Fortran calls with `char(200)` returns 200, and on x86-64 -56. A `char` result has the reverse mismatch, by the same rule.

**Cause.** Fortran's `character` is unsigned, and the model's C `char` is signed. gcc for x86-64 extends the argument again in the callee, and gcc for RISC-V trusts the caller.

**Open.** No gcc option makes the callee extend it. The conversion that fixed [sdk-char-abi](sdk-char-abi.md) needs the parameter types, which a C symbol
does not carry. `-aux-info` prints them, but only for C and with typedefs unresolved.

**Failed attempt.** A reviewing model showed that `gfortran -dP` marks 8-bit arguments, so the caller can extend them without a C parser. That gives -56
for `char`, but also for `unsigned char`, where 200 is right and which is the documented remedy. The caller does not know the callee's type.

**Test**, expected to fail: `a_fortran_character_by_value_reaches_c_as_a_signed_char`.
