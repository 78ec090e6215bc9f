# Machine version 4: rules in the machine instead of the compiler

## The problem

Release 0.5.0 kept invalid arithmetic and truncated files from paying with a gcc plugin and an assembly rewriter. They guessed what a programmer meant,
failed a valid SWMM run, needed over 92 GiB for one file of SFINCS, and did nothing for Rust or a stock compiler. A model that set no payout settled at 0.00.

## Where declarations live

A program on the ledger is a model: a manifest, then the ELF file. Workers, replays and evidence fetch it by hash, as before. The manifest is a prefix, not a
trailer, because no stored ELF file can start with it, while any could end like one. The loader copies it into the image, where the runtime reads it.
The step function loads the one byte for NaNs only on the step that has one, so the registers and the witness did not grow. Paths are sets, and
`data` is only one path, so a directory tree needs no new kind of declaration. Arguments belong to the job; the environment, the outputs and the payout routine are in the manifest.

The cost: a declaration changes the program's hash, so a model with a text data file is uploaded again, and has no approved rate cap.

## NaNs

| Option | Why not |
|---|---|
| Trap only on converting a NaN | Misses Fortran's `max`, `copysign` and `signbit`, which failed before, and `x > 0 ? x : 0` |
| The invalid flag at the exit | A conversion of a large finite number sets it, which SWMM does harmlessly. A program can clear it. A NaN from a file passes `fmax` without it |
| Trap on using a NaN, not on creating one | The host's flag cannot tell the two apart, so every comparison would need a branch. A computed NaN's bits would still differ from x86-64's |
| **Trap on whatever raises the flag, except a finite conversion; also on `fmin`, `fmax` and copied signs** | Chosen |

Translated code pays almost nothing. The host's invalid flag means "trapped", and is read at the next exit, which discards the state as after a memory fault.
Conversions out of range already took the slow routine, which keeps the guest's own flag in the frame. `fmin` and `fmax` use a signaling comparison instead of
a quiet one. Only `copysign` has one more instruction, and is no longer if-converted.

128-bit numbers are software, which reports through `fflags`, so setting the flag with a CSR instruction traps too. We guessed that nothing else would meet that
rule. Fortran's IEEE modules do: they clear and raise the flags again, so after a finite conversion out of range such a model needs the declaration.
Telling the two apart needs one more bit of state.

A NaN that is computed and discarded now needs the declaration, where the plugin tried to prove it unused, and failed on stores and `pack`.

## Divisions

A load that stands for the trap, as for frames, would add about nine instructions. Instead the translator drops the two tests of the divisor that RISC-V's
results needed, and lets x86 raise its exception, which has exactly the rule's cases. The checker treats a division that can fault like an operation
that raises flags: both sides must have executed it. Its first version rejected a constant divisor of -1, for which it still expected RISC-V's result.

## The end of a file

Failing only a read that gets nothing would have let a discarded short `read` pay, which failed before. Failing every short read fails `fread`, whose buffer
is longer than most files' ends. So a short read fails unless it has one of the four sizes of library buffers. That is a guess, but only in the lenient direction
of the simpler rule. At first a mapping that was longer than the file failed at once. Bounded pointers made that rule unnecessary, and it had failed jobs that read only bytes which were there.

A text is assumed to be read to its end only if it ends with a line break. Without that, the grid of the bytes 100 to 124 that paid 130,000.00 for 6,000.00
counted as a text, and so did nearly every truncated text.

The first runtime loaded the data file's length in every `read`. The sample takes that load for a use of the file, so it refused a model without one whose sampled jobs paid nothing.

## The end of a mapping

The engine has only page protection, so a load from the rest of a truncated file's last page gave zero, and one beyond a writable mapping gave the heap's bytes.

| Option | Cost, or why not |
|---|---|
| The compiler checks each load, as in 0.5.0 | 11.5 instead of 9.0 x 10^9 steps in the loop below, and only for the SDK's C |
| A signal for each load from the last page | Estimated at 1,000 times the time for a small table |
| Place the file so that it ends on a page boundary | Free, but `mmap` returns an unaligned address, and a model that rounds a pointer silently reads other bytes |
| Make the last page inaccessible, and mirror it for chosen loads | A wild load would reach the mirror, so the machine must define it. Several files need a table of pages in the state, and guard pages |
| **The pointer holds its mapping's end in its upper 32 bits, and has bit 31 set** | Chosen. No state, no larger witness, any number of mappings, and it reaches over 512 MiB beyond the end |

The upper bits were ignored before, and no memory has bit 31. So a translated access that knows nothing of bounds faults on such a pointer, and any choice of the
accesses that resolve them is sound. The profile chooses. A wrong choice costs a rerun from a snapshot, so after a few of them every access resolves.
The checker needed only the formula.

5 x 10^8 random loads from a table of 4,000 bytes took 1.46, 1.52 and 1.44 s. From one of 4,096 bytes, which needs no bound, they took 1.51, 1.53 and 1.43 s,
and with the old SDK's checks 1.48, 1.49 and 1.45 s. The loop waits on its additions, so a loop that is bound by loads would show more.

We considered letting an aligned word straddle the end, as glibc's `memcpy` needs for some alignments. That would pay for a table of 64-bit integers that is cut inside its last one,
so such a model needs the declaration instead.

### The data file at its fixed address

`gerdt_get_data` of release 0.5.0 returns a constant, which no bound can reach. Such a binary from a stock compiler still read zeros and paid on them.

| Option | Why not |
|---|---|
| Refuse a program that has `lui 0x60000`, unless it declares `data` | A guess: a constant offset gives another immediate, and a `float` can have that one. It also stops every correct model of 0.5.0 |
| Make the fixed address unreadable, and move the file for new models | No second 256 MiB are free below 2^31, and it stops the same models |
| Interpret the loads from the last page | Every load from a table under 4 KiB would leave translated code |
| **The machine's `data_end` is exact. The engine protects a partial last page, and maps the file again 4 GiB higher** | Chosen |

We had rejected a mirror because a wild load would reach it. That was wrong: translated addresses have 32 bits, so none reaches 2^32. A load that the profile has
seen in the file compares its end with the file's length, and shifts the result into bit 32 of its address. Any other load faults in the last page, as on a bounded pointer.
The checker compares that bit too. The runtime and `gerdt.h` no longer bound pointers to `data`. The step function loads the declaration only for a load
beyond the end, which raised the largest witness from 5,026 to 5,626 bytes.

## Real models and speed

SWMM and LISFLOOD-FP were built with the SDK, with a wrapper of `fopen` in place of a directory. Of the 35 inputs of SWMM's regression suite, 27 ran to their end with no
declaration but the one assumed for a text, and 8 failed on a further file that they name. LISFLOOD-FP ran a synthetic slope with five solver settings: three ended, and two were stopped after 10^9 steps.
None broke a rule of arithmetic. Outputs were not compared with native builds. SFINCS and Rust were not tried.

CPU seconds of one process on a busy machine, alternating, without the first run. No translation was rejected.

| Program | Machine 3 | Machine 4 |
|---|---|---|
| SWMM, 5 x 10^9 steps | 1.41, 0.97, 1.35 | 1.39, 1.44, 1.11 |
| LISFLOOD-FP, 5 x 10^9 steps | 1.07, 0.61, 1.12 | 0.87, 1.08, 1.02 |
| 2 x 10^8 dependent remainders | 0.97, 0.92, 0.91 | 0.91, 0.90, 0.90 |

The noise in the first two rows exceeds any difference.

## Checks that were dropped

| Check | Reason |
|---|---|
| The order of arguments, `ilogb` of 0, the draws of `ranlux` | The languages leave them open. Right now means RISC-V Linux, not x86-64 |
| A finite number beyond its integer type | It failed SWMM. A saturated payout still fails |
| `signbit` of a NaN from a file | It is integer code |
| The extension of a narrow value between Fortran and C | The rewriter repeated it at each call. A `character` of 200 reaches a C `char` as 200, as with the stock compilers, and on x86-64 as -56 |
| A NaN that only a speculated or masked operation meets | The machine cannot tell. It fails the job, and `--handles-nans` lifts that |
| The sample's second run with negative NaNs | No NaN is computed unless it is declared |

`-fsigned-char` breaks calls into libstdc++, which the rewriter fixed at each call. The linker's `--wrap` now does it for the same functions.

## RV64IM

Machine 4 could have had a second layout for programs of machine 1. Instead the commands refuse them, and the built-in workloads use their RV64GC builds.
The ledger still admits them, because the tests that play every dispute need programs of a few steps, and the runtime's start takes hundreds.
