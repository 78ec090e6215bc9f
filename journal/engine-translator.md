# Translating RV64IM to x86-64

This entry describes the first translator. [engine-trees.md](engine-trees.md) describes its replacement.

## Problem

Execution is almost all of a night. The baseline ran on the reference interpreter at 50 to 80 million steps/s, about
0.01 x native. The target is 0.8 x native `gcc -O2` with commitments, and a wrong state at any step costs a bond.

All figures are from one thread of a shared AMD EPYC (Zen 5) virtual machine at load averages of 40 to 300 on 32
processors. Two runs of one binary differed by up to 2x. Variants were therefore alternated on one pinned thread, 11
to 50 times each, and compared by the median of paired ratios. That still leaves about 5% of noise, and 10% for bzip2 and zstd.

## Roofline

The limit is native code, scaled by instruction counts. The stencil's inner loop has 48 RISC-V instructions, which
became 73 x86 instructions: 14 register copies, 6 sign extensions and 2 for metering. With a busy sibling
hyperthread, speed follows such counts. A translator also inherits what the RISC-V compiler did not do: no vectors,
real divisions by constants, and with clang 14 unaligned words assembled from bytes.

## Decisions

**Page protection instead of checks.** A compare per access and a dirty mark per store would add 2 to 5 instructions
to each. We changed the machine to take data addresses modulo 2^32, so that `gs:[e_reg + offset]` cannot leave a 4 GiB
reservation. Mapping the guest at host address 0, which removes the segment's latency, gained 0 to 4% and allows one
job per process, so we kept GS. The software variant was not built.

**No precise state at faults.** A table from host addresses to guest states would forbid most optimizations. A memory
fault ends the job, so the engine reruns from a snapshot and lets the interpreter reach the trap.

**Bounded liveness.** The hash covers all registers, so classical liveness is wrong here. A value is dead only if it is
overwritten within 12 blocks, and the interpreter runs at least that far before any hash.

**An own encoder.** Nearly every operand may be a register or a frame slot. One ModRM function covers that, where
`dynasmrt` needs one macro call per combination.

## Each change's own gain

Speed with the change over speed without it.

| Change | Gain | Kept |
|---|---|---|
| Pre-decoded interpreter over the reference (single runs) | stencil 8x, Monte Carlo 4x, scatter 1.7x | yes |
| Translator over that interpreter (single runs) | 10x to 12x; Lua 24x | yes |
| Conditional moves for short branches | time warping 2.4x (gcc) and 2.8x (clang), transform 1.3x and 1.7x; Monte Carlo 0.95x | yes |
| `add` directly to a frame slot | gcc's matrix 1.2x | yes |
| A register map per loop | stencil 1.10x, Monte Carlo 1.06x | yes |
| Liveness across blocks | stencil 1.11x | yes |
| Fused addresses, rotations and extensions | Lua 1.08x, zlib 1.05x | yes |
| Retranslation from a profile | tree 1.23x, clang's Lua 1.15x, others within noise | yes |
| Renaming temporaries to dead host registers | within noise | no |
| Metering in reverse postorder | within noise | no |
| Skipping the reload of a value just spilled | within noise | no |
| Aligning hot blocks to 32 or 64 bytes | Lua 1.02x to 1.06x, others within noise | no |
| Short forward jumps, by a second pass | at most 1.02x on Lua, SQLite and zstd | no |
| Huge pages for the code | at most 1.02x on the same | no |

We expected the profile to pay through better register maps. Disabling only its weights cost at most 4%, which leaves
the discovery of computed jumps, such as the one in picolibc's `memset`. The SDK has since replaced that function.

The largest losses were in the guest's C library, and only programs that we had not tuned for showed them. picolibc's
`free` walks a sorted list and its `memcpy` copies unaligned data by bytes. Size-class lists, word-wise memory functions
and a gcc tuning model with fast unaligned accesses, changed together, took SQLite from 1,915 to 425 million steps
(0.05 to 0.56 x native) and zstd from 1,282 to 551 million (0.24 to 0.51).

## Result

`gerdt bench vm --steps 2000000000 --repeats 5 --programs DIRECTORY`: whole jobs with commitments, as a fraction of
native speed, median (worst). The engine asks for huge pages and the native builds do not.

| Program | gcc | clang | Commitments (gcc) |
|---|--:|--:|--:|
| stencil | 0.78 (0.53) | 0.64 (0.52) | 7.8% |
| montecarlo | 0.98 (0.93) | 0.88 (0.87) | 0.3% |
| scatter | 0.88 (0.67) | 0.90 (0.77) | 1.8% |
| alignment (time warping) | 0.74 (0.73) | 0.81 (0.75) | 1.2% |
| drainage | 0.76 (0.71) | 0.98 (0.88) | 1.1% |
| matrix | 0.79 (0.78) | 0.87 (0.81) | 4.4% |
| transform | 0.59 (0.58) | 0.76 (0.74) | 1.3% |
| tree | 1.01 (0.92) | 0.97 (0.85) | 0.8% |
| bzip2 | 0.92 (0.82) | 0.80 (0.70) | 2.3% |
| zlib | 0.76 (0.60) | 0.81 (0.74) | 2.2% |
| Lua | 0.66 (0.54) | 0.67 (0.52) | 1.8% |
| zstd | 0.51 (0.46) | 0.45 (0.35) | 2.1% |
| SQLite | 0.45 (0.39) | 0.48 (0.46) | 3.8% |

The geometric mean is 0.82 for the eight bundled programs, 0.63 for the five libraries and 0.74 for all. So large
programs miss the target. The translator was written against gcc's three kernels, Lua, zlib and alignment. The other programs
were measured later; after that we added the `add` to memory and changed the C library, so they are not untouched either.
SQLite's runs above may include a retranslation; 31 shorter alternating runs gave 0.58 and 0.59.

Not tried: a register map per function and per jump table, inlining of leaf calls and profile-guided block layout.

## Second pass

| Change | Gain | Kept |
|---|---|---|
| Multiplication for divisors that the profile shows to be constant | gcc's transform 1.19x and 1.25x | yes |
| Branch-free `__ctzdi2` in the SDK | gcc's zstd 1.10x | yes |
| Branch-free `__clzdi2` and word-wise `memcmp` as well | zstd 1.12x in total; SQLite and software floating point within noise | no |
| Fused word extensions, constants stored directly to the frame | 0.98x to 1.01x on Lua, SQLite and zstd | no |
| Upper bound, unsound: no metering except at checks | 1.01x to 1.03x on the same | no |
| Upper bound, unsound: temporaries dead at returns | 0.94x to 1.01x on the same | no |

We had guessed that instruction counts limit the large programs. The two bounds refute that for metering and liveness.

Three new libraries were then measured once, with the command above and no tuning afterwards. That run had no huge pages
([engine-commitments.md](engine-commitments.md) says why).

| Program | gcc | clang | Commitments (gcc) |
|---|--:|--:|--:|
| brotli | 0.62 (0.56) | 0.57 (0.48) | 5.3% |
| pcre2 | 0.72 (0.64) | 0.63 (0.56) | 1.8% |
| secp256k1 | 0.52 (0.48) | 0.35 (0.34) | 1.1% |

Its geometric means were 0.87 for the bundled programs, 0.64 for the five libraries, 0.55 for these three and 0.72 for all.
Large programs still miss the target, and untuned ones by more.

## Translation time

SQLite takes about 150 ms. A 4 MiB program of a million random branches took 4.2 s and 310 MiB, so programs above 350,000
blocks are now interpreted. The worst cases that we found below that limit take 2.1 s and 240 MiB.

## Do the tests find bugs?

The differential tests passed on their first run, which proved little. We planted 18 bugs, and four survived. One removed a
redundant check. The other three showed gaps, now closed: a sign extension consumed by `andi` with a negative mask, a trap
during the interpreter's last steps, and a snapshot sharing a chunk that had changed twice. Five fuzz tests then passed 6,000
new seeds each, and the two slower ones 600.

The second pass planted four more, and the new tests caught all: a reciprocal one too large, no check for a negative dividend, and
stale nodes inside pages after a restore and after a translated run.
