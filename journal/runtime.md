# System calls for stock programs

## Problem

Flood models are existing C, C++ and Fortran programs. Version 1 had one system call and its own C library, so each had to
be ported, and Fortran could not be. The port also changed numbers: see [payout-validity.md](payout-validity.md).

## Where the calls run

| Option | Witness | Cost |
|---|---|---|
| In the step function | Unbounded: one `read` can fill 256 MiB | Every engine, the witnesses and the proofs learn 60 calls |
| In a library that the SDK links | Ordinary | Stock binaries do not run, and every language needs a port |
| In guest code that the loader adds (chosen) | Ordinary | One register and `mret`; 10 KB of code that is fixed with the machine version |

Only the third was built. The handler saves registers below the program's `sp`, so it needs no scratch register.

## Failing instead of returning an error

A minimal shim returns `ENOSYS` or `ENOENT` for whatever it lacks, and stock programs then run. But a model with an optional
`parameters.txt` would carry on with defaults, and a model that handles a failed `malloc` or `pthread_create` would take
another path. Every party would agree on a number that the author never saw natively. So only the probes that language
runtimes make get an error, and all else fails the job by name.

Three answers matter for numbers, although they look harmless:

- `sysinfo`: glibc's `qsort` is a stable merge sort only while the array is below a quarter of the reported memory. With
  zeros, equal elements would be ordered differently than natively.
- `munmap`: if it did nothing, a loop that allocates and frees a grid would run out of memory. A sorted list of free ranges
  reuses pages, and only pages that were used before are zeroed.
- `getrandom`: a constant would give a model that draws from `std::random_device` the same sample every time. It is a
  fixed sequence instead.

The clock is constant. A clock that advanced with steps would let "iterate for ten seconds" finish with a different number;
with a constant one it reaches the step limit.

## The payout

| Option | Why not |
|---|---|
| The exit code | 8 bits natively, and already means failure |
| The result's last line | Changes what existing programs print, and a log line could pay |
| A function or a system call | Needs a binding in each language, and a stub for native runs |
| A file (chosen) | |

The file's name carries the unit, because the machine does not know the currency and `42.00` in a file named `payout` would
pay 0.42. C++ streams print six digits by default, so 8734568 becomes `8.73457e+06`. Such text fails the job.

## Standard output of older models

Release 0.3.0 discarded `printf` and gave models a result buffer. Both now share memory, so a log line would overwrite a
recompiled model's result. The first use of the buffer moves standard output to standard error.

## What was run

- The example settled on a devnet with a lying executor in C, C++, Fortran and Rust, with equal payouts and results. Rust's
  standard library was built with `-Zbuild-std`, so no test covers Rust.
- 20 third-party libraries from gcc and clang, and 11 floating-point models from the SDK and from the plain compilers, gave
  their native builds' results: 62 of 62. The libraries found one fault: clang's `bcmp` linked a second `memcmp`.
- C++ exceptions, `std::filesystem`, OpenMP on one processor, and Fortran's namelists and stream files work. A Fortran
  scratch file fails as `unsupported system call umask`.
