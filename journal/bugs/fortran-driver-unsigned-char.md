# `gerdt-fortran` compiled C sources with an unsigned `char`

**Found by** the tester of the machine, a model. Negative elevations became hills, and the job paid 10,000.00 for 40,000.00.

**Cause.** The driver omitted `-fsigned-char` from the whole `gfortran` command, which also compiles C and C++ arguments.

**Fix.** `guests/sdk/fortran.specs` adds the option for every language but Fortran. Passing it always failed: Fortran warns about
it, which is an error under `-Werror`.

**Not covered.** gfortran passes a `character, value` argument without a sign, and a C callee on RISC-V does not extend it again. Nothing
in the assembly shows the callee's types. docs/own-model.md lists it.

**Cost.** None. **Test.** `c_sources_of_a_fortran_model_have_a_signed_char`.
