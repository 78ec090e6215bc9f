# Proving each translation

## Problem

Executors, watchers and replays all use the [optimizing translator](engine-trees.md). A miscompilation would be a wrong final payout, or
would slash an honest claim through a replay. Only differential fuzzing stood against that, and it has gaps: six of the bugs planted below
survived all of it.

## Options

| Option | Covers | Cost | Built |
|---|---|---|---|
| Watchers or replays on the interpreter | Everything | 10 to 24 times their CPU time, [by earlier measurements](engine-translator.md) | no |
| Watchers or replays without optimizations | Not the allocator, encoder or layout, which both sides share | 0.88 x the speed without fusion; 0.85 x as drafts | only timed |
| Sampled lock step with the interpreter | Only bugs that trigger in a sampled step | About 10% for 1% of the steps (estimate) | no |
| Each tree on random and edge-case states | Not bugs that need one particular value, which a hostile program can choose | Translation time | no |
| A symbolic proof of the final machine code | All inputs, all passes | About 20% of translation time (SQLite: 55 of 330 ms), none at run time; 2,700 lines | yes |

Diversity also only turns a wrong payout into a dispute that the replays' engine decides, so an honest bond would still be lost.

## Design

There is no solver. Words are arrays of 64 hash-consed bits, so shifts, extensions, rotations and byte fusion need no rules. Sums are
linear forms. The translator's conventions and facts are untrusted contracts, assumed at a tree and proven on each edge to it.

Where a proof would have needed another rule, we changed the translator instead: plain special cases for division, one rounding of
reciprocals, and no fusion of `sub` with `seqz`. After that, 40 builds of 20 libraries ran without a rejection and matched the interpreter
at 1,000 states each.

## Planted bugs

We planted 71 bugs in 21 files, one at a time, and ran the differential tests with the proof off and on.

| Bugs | Without the proof | With it |
|--:|---|---|
| 65 | Wrong state, crash or hang | Rejected. No wrong state in 60 further programs each |
| 1: a load in a conditional move's arm | Not seen, because a fault only causes a rerun | Rejected |
| 1: a slot reused too early | The translator panics | The same |
| 2: wrong dead registers at exits | No effect now, see below | The same |
| 1: an unlocked register in `mulx` | Wrong state with the old generator; 4,000 seeds of the new one miss it | Rejected with the old generator |
| 1: the entry ignores a tree's facts | Wrong state | **Wrong state** in 13 of 60 programs. This code is trusted |

The first round showed two faults of ours.

- The proofs assumed the translator's dead registers, and those two bugs gave wrong results in 44 and 33 of 60 programs. A second analysis,
  by another algorithm, must now agree.
- Six bugs escaped the fuzzer: two in known bits, two in address folding, stale flags and the steps of a constant diamond. The proof rejected
  three of them, and the generator never triggered the others. It now has sequences for all six. Three more changed nothing and were replaced.

## The checker had a hole too

A test flips one bit of the machine code, and runs whatever the proof accepts. Its 150 seeds passed, but of about 13,000 programs one crashed and
one gave a wrong state. Both had the same cause: the pattern for a table jump ignored the displacement. A test now flips every bit of that
pattern. Reviewing the rest for unchecked fields also added the proof that the host stack cannot underflow.

After that, 38,000 programs gave no wrong state and no crash, but six hung. In the two that we traced, the flipped bit made the code after a call return at
once, for ever, without a guest step. The proof does not show progress, and we have not added that.

## False alarms

Of about 200,000 new fuzz programs none had a wrong state, and 32 had a rejection. With the proof off those 32 agreed with the reference as well. In the
two that we traced to the end, a rotation of an even sum had two normal forms. Preferring the bitwise form failed three tests, so we left it.

Our first fallback interpreted a rejected tree. A correct but unprovable experiment (`lea` for a shift by one) then ran two programs at 0.01 x
their speed. Rejected instructions now first get one tree each, which costs 12% even when applied to a whole program. That experiment fails even
so, and then costs 41 to 44 times the time.

## Audit of the sandbox

| Finding | Action |
|---|---|
| A chain of additions made a proof quadratic: over 40 s for a hostile program | Long sums become opaque: 9 s |
| Copies of a switch could make the proofs quadratic | One work budget for all proofs |
| The test for writable and executable mappings ran before any code was mapped | It runs a job first |
| An exit's source index reached the profile unchecked | Checked |
| Five hostile programs of up to 3 MiB take 3 to 16 s and up to 450 MiB for 10^8 steps | Left; documented |
| A failed `mprotect` in the signal handler, or a later foreign `SIGSEGV` handler, ends the process | Left: it cannot give a wrong state |
