# `gerdt-c++` broke the calling convention for `char`

**Found by** the tester of the machine, a model. `cout.put(255)` dropped the byte, and `row.rfind('\xa7')` paid 94.23 for 46,000.00.

**Cause.** On RISC-V the caller extends a `char` argument to 64 bits by its type, and the callee relies on that. The SDK compiles models
with a signed `char`, as x86-64 has. Debian's libstdc++ has an unsigned one.

**Fix.** The SDK passes the compiler's output through `guests/sdk/assembler/rewrite.awk`, which converts the `char` at each direct call of a
library function that compares, indexes by or returns it. The list comes from all symbols of `libstdc++.a` with such a parameter; the others only
store its low byte. `signed_char.c` replaces the virtual functions of `std::ctype`, and corrects `CHAR_MAX` in `localeconv`.

| Rejected | Why |
|---|---|
| Drop `-fsigned-char` | It brings back `fortran-driver-unsigned-char` for all of C++ |
| Ship rebuilt libraries | The SDK would need gcc's and glibc's sources, or 20 MB of binaries that must match Debian's headers |
| `--wrap` each symbol | It also converts calls to a model's own instantiations, which expect a signed `char` |

**Wrong guesses.** The first version missed `ctype<wchar_t>::do_widen`, which the test showed. It also showed that `g++ -x c` compiles
all but the first `.c` file as C++, so `gerdt-c++` had never linked the SDK's `feenableexcept`. gcc now compiles the SDK's sources.

**Not covered.** A model's own locale facets with separators above 127. No difference has been reproduced: a `numpunct` facet with the separator 160
parsed a number as on x86-64. Calls through pointers have [their own fix](indirect-char-differs.md).

**Cost.** One instruction per call. The SDK ignores `-flto`, which would hide whether a symbol is the model's own.

**Test.** `every_char_passes_through_the_libraries_as_on_x86_64`: all 256 values, at `-O0`, `-O2` and `-std=c++20`.
