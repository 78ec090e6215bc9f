# Machine version 2: floating point, system calls and compatibility

## Problem

Flood models are floating-point code. Version 1 has only integer instructions, so they ran in software floating point,
26 to 71 times slower than native, and a job of 20 native minutes exceeded the step limit. Its programs also needed
our own C library. [engine-floating-point.md](engine-floating-point.md) covers speed; this entry covers the definition.

We chose RV64GC because Debian's C, C++ and Fortran libraries are built for it, so stock programs run unchanged. Vectors
were left out: they would add about 75 instructions to every witness, and gain nothing on branchy solvers.

## Exception flags

A program that tests the flags must not differ silently from its native build. Yet ordinary programs access them all the
time: gcc 12 wraps the domain check of every `sqrt` in `frflags` and `fsflags`, and so do glibc's `floor`, `round`, `cbrt`
and `hypot`.

| Option | Verdict |
|---|---|
| Read zero and ignore writes | Free, but `fetestexcept` and Fortran's `ieee_get_flag` would silently give other answers |
| Trap on a read outside known idioms | libgfortran reads the flags at `STOP`, and a list of idioms would be part of consensus |
| Exact flags | Chosen. Reading MXCSR cost 6 ns in a 4.5 ns loop with a square root, which the translator now avoids |

One flag deviates. RISC-V raises *invalid* for zero times infinity plus a quiet NaN, and x86 does not. Matching RISC-V needs a
test after every fused operation. IEEE 754 allows both, the result is a NaN either way, and the native build has x86's
behavior, so the machine has it too.

## The reference

`rustc_apfloat` rounds. Its flags are not RISC-V's, so `float.rs` derives them. Overflow and tininess are defined by the result
with an unbounded exponent, so a result that is the largest or the smallest normal number is computed again in a format with
the same precision and 15 exponent bits. The square root is an integer one with a sticky bit.

Every instruction and rounding mode matched qemu 7.2 in value and flags, on 101,000 sets of edge operands each, without the one
deviation. Translated code, where the processor computes, is a second independent implementation. The GNU assembler reproduces all 46,743
compressed encodings from our disassembly, except for hints and aliases.

## System calls

One `read` can touch any amount of memory, which no small witness can prove. So `ecall` only jumps to a runtime inside the
guest. It needs one new register, `return_pc`: Linux preserves every register but `a0`, so none was free for the return address.
The runtime is in the image of every version 2 program, below `0x10000`, where stock executables leave room. It is therefore part
of the definition, and users' files keep their own hashes.

## The stack

In version 1 the stack grows into the heap. Version 2 gives it 16 MiB with more than 900 MiB of unwritable addresses below, so
no frame can skip the guard. It lies directly below the result, which keeps the writable ranges at two.

## Keeping version 1

No released encoding changed, and the step function, witnesses and state transfer exist once.

- A `Cpu` of version 2 starts with a byte that no status has, so both versions share their hash keys and the `Witness` type.
- A program's commitment needs no new field: only version 2 starts below `0x10000`.
- A result is padded to 4 MiB if it fits, so its root depends on no version.
- A file that version 1 loads stays version 1.

Protocol version 3 had to refuse more than programs. Two colluding players can agree on a fabricated state, so a witness of version 2
could reach a version 3 block through a version 1 job; release 0.3.0 could not decode that block. The same holds for the two new traps
in a claim. The loader's error text is in receipts, and so in the state root: it keeps its old wording under version 3.

We first required workers to register for version 2 once protocol version 4 is active. The test that activates it at every height
of a dispute then lost a registration that was in flight, so the ledger admits both.
