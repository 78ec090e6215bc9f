# Absent and rewritten inputs

## Problem

Disputes prove that a program ran as specified. They cannot help when the specification is wrong, because every party
computes the same payout. Four ordinary mistakes each became a final, verified, exported payment on 0.3.0:

| Mistake | Result |
|---|---|
| No `--program` | A policy list ran the stencil test workload, and its payouts were exported |
| No `--data` | The data region reads as zeros, so every job paid 0.00 |
| `3,75` in `input` | `atof` stopped at the comma: 0.00 instead of 75,000.00 |
| Ids saved as `1.23457E+11` | Two beneficiaries became one |

## A forgotten data file

The fix had to cover programs that are already compiled, and keep `flood.elf` working without a file: its data is optional.

| Option | Why not |
|---|---|
| `gerdt_get_data()` traps without a file | Only for recompiled programs. It also breaks a program that takes the pointer before it checks the length |
| The machine traps on a load past the file | It costs the translator a second compare per load, and misses a program that loops over a length of 0 |
| Search the code for the region's address | Alone, it refuses `flood.elf` |
| Run with no file, a file of zeros and a patterned file, and compare payouts | It needs finished runs, which take 20 minutes, and a pattern need not cross a model's threshold |

Chosen: observe the loads of the first 2^25 steps of 8 jobs on the reference interpreter, and fall back on the search for
reads that come later. A program that refers to the file is accepted without one only if it read the length, read no byte
and paid something. The same observation finds two siblings at no cost: an empty `input` that is read, and a truncated file.

The search looks for `lui rd, 0x60000`. Of the 18 programs in `guests/elf`, exactly the two that use a data file have it.
picolibc's libm has none and its libc has 12, so a false refusal is possible; it names `--no-data`. The first guess,
any `lui` into the 256 MiB region, would match one random 32-bit constant in 16.

Not caught: a program that takes its fallback although the user meant to pass a file, and a read past the end of a file that
comes after the observed steps or in a job outside the sample.

## Text cells

`input` is opaque text, so converting `3,75` would be a guess: it is also a list of two integers. It is refused unless the row
shows the opposite convention, a comma as the separator and a decimal point in `limit`.

A spreadsheet also zeroes every digit after the 15th. One in ten 16-digit ids ends in 0, so no single cell proves that. The
file is refused if all its long ids together have at least 6 such digits and every one is zero.
