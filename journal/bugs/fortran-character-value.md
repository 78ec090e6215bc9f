# A Fortran `character, value` reaches C without its sign

**Found by** the model that fixed [fortran-driver-unsigned-char](fortran-driver-unsigned-char.md), looking for the same mistake elsewhere. A C function
`int widen(char)` that Fortran calls with `char(200)` returns 200, and on x86-64 -56. A `char` result has the reverse mismatch, by the same rule.

**Cause.** Fortran's `character` is unsigned, and the model's C `char` is signed. gcc for x86-64 extends the argument again in the callee, and gcc for RISC-V trusts the caller.

**Fix.** The SDK's gcc plugin makes the receiver of every 8-bit or 16-bit parameter or result extend it again. That also covers a Fortran callback
that C calls, and an `integer(2)` passed to an `unsigned short`.

**Cost.** Up to 2 instructions per such value, in calls that are not inlined.

**Failed attempt.** A reviewing model showed that `gfortran -dP` marks 8-bit arguments, so the caller can extend them without a C parser. That gives -56
for `char`, but also for `unsigned char`, where 200 is right and which is the documented remedy. The caller does not know the callee's type.

**Test.** `narrow_values_pass_between_fortran_and_c_as_on_x86_64`.
