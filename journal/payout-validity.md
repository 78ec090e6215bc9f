# Which payouts are valid

## Problem

A model that computed `loss - deductible` and passed `llround(...)` to the SDK settled a dry site at its full limit.
The payout was a `u64`, and the cap hid the wraparound. Programs that are already built must be safe too, and their state
hashes cannot change. So the rule has to read the 64 bits that a guest leaves behind.

## What conversions give

Measured on machine version 1, equal for gcc and clang:

| Value | to `uint64_t` | to `int64_t`, `llround` | to `int` | to `unsigned` |
|---|---|---|---|---|
| -500000 | 0 | -500000 | -500000 | 0 |
| NaN, +inf, 1e30 | 2^64-1 | 2^63-1 | 2^31-1 | 2^32-1 |
| -inf, -1e30, a `double` NaN with its sign set | 0 | -2^63 | -2^31 | 0 |

My first guess, "fail if the top bit is set", was wrong twice: `llround(NaN)` has the top bit clear and would still pay
the limit, and every dry site would fail.

## Options

| Rule | Dry site | `llround(NaN)` | `llround(NaN) - deductible` | `(int)NaN` |
|---|---|---|---|---|
| Fail if the top bit is set | failed | pays the limit | pays the limit | pays the limit |
| Negative is 0; fail on the three 64-bit patterns | 0 | failed | pays the limit | pays the limit |
| Negative is 0; fail above 2^53 in magnitude, and on -1, 2^31-1, 2^32-1 (chosen) | 0 | failed | failed | failed |

2^53 also catches a converted NaN that is then divided by 100 (9 x 10^16). The price is that a true payout of exactly
21,474,836.47 or 42,949,672.95 fails, visibly, as does a loss of -0.01 from the old SDK. The new setters store 0 for a
negative value, and test a `double` by its bits, because `-ffast-math` removes `x != x`.

The rule cannot see a NaN that a guest has already turned into 0 or into a small negative number. Such a job pays nothing,
but is not failed.

## Should the two true payouts fail?

A later review asked whether 2^31-1 and 2^32-1 should pay. They still fail.

| Option | Fault |
|---|---|
| Pay them | `(int)NaN` pays the limit, finally. So does a true loss above 21,474,836.47 that has saturated, as too little |
| Fail them only if they exceed the job's limit | A NaN pays 21 million on the largest policies, where a wrong payout costs most |
| Pay them if they equal the limit | A NaN pays that limit |
| Let the SDK mark a checked value | It needs another word in the terminal state, and built programs do not set it |

A loss that is spread over tens of millions hits one given cent in about 10^9 jobs. A cast of NaN hits it every time. The failure is
visible, and the owner can pay through the bank; a wrong final payout is neither. Nobody but the owner chooses the input, so it is no
attack. The one systematic case is a model that clamps to a limit of exactly that size. The manual now names both values.

## The C library

A program that prints 2,500 lines which the C standard fixes was compared with its native build. Besides the known
faults (exit handlers, the stack) it found: `malloc` aligned to 8 bytes, `trunc` wrong from 2^64, `fma` rounding twice,
and an unsigned `char`. These are corrected for machine version 1. picolibc 1.8 also prints `%.0f` of 0.5 as 1, prints the
shortest digits for `%.17g`, and parsed 4 of 300 `float`s one unit off. The fix for those is glibc, on version 2.

For the stack, a guard page cannot stop a frame that is larger than the page, and gcc 12 has no stack probes for RISC-V.
So the stack lies at the bottom of its writable range, and everything below it faults.
