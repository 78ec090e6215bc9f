# `gerdt-fortran` compiled C sources with an unsigned `char`

**Found by** the tester of the machine, a model. Negative elevations became hills, and the job paid 10,000.00 for 40,000.00.

**Cause.** The driver omitted `-fsigned-char` from the whole `gfortran` command, which also compiles C and C++ arguments.

**Fix.** `guests/sdk/fortran.specs` adds the option for every language but Fortran. Passing it always failed: Fortran warns about
it, which is an error under `-Werror`.

**Elsewhere.** [fortran-character-value](fortran-character-value.md).

**Cost.** None. **Test.** `c_sources_of_a_fortran_model_have_a_signed_char`.
