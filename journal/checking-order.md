# The end of a night

## Problem

With 100 validators, the last games and replays ended 38 and 66 s after the last check in two nights. Longest-first puts half of all jobs, and so half of all lies,
into a night's last fifth, when the watchers are furthest behind. [Exclusions](convicted-executors.md) do not help against a liar that changes accounts.

## Options

Each was applied by itself to the [virtual night with short jobs](convicted-executors.md#method). Cells are the time over the floor, for seeds 0, 1 and 2 or for seed 0.

| Option | Liars keep their keys | With a lost region | They change accounts | They start after 440 s |
|---|---|---|---|---|
| None | 1.022 | 1.015 | 1.18, 1.20, 1.09 | 1.07 |
| An owner's last minute of work goes only to trusted accounts | 1.022 | 1.015 | 1.15, 1.20, 1.02 | 1.07 |
| **Watchers get the claims of untrusted accounts first (chosen)** | 1.022 | 1.015 | 1.13, 1.15, 1.04 | 1.07 |

The first option gains only in some seeds, and idles honest newcomers. The second ends the night one block after its last check instead of 103 to 105.
Calm nights change by at most 0.005. With jobs of 20 minutes the ratio stays, and the slowest small owner waits 47 minutes instead of 31 in one seed of three.

The order applies within a batch and priority, so it delays no urgent job, and it stays longest-first among those claims.
It was [dropped once](night-accounting.md#checking-untrusted-claims-first) because every claim's estimated cost rose by 30 µs. Now only a claim that moves its job is charged that.

**Wrong guess: hoarders, slow cores and a lost region make a tail too.** Without liars' disputes the night ends within 12 s of its floor. Late leases are repeated
while the watchers still have work, so we changed nothing for them. The model has no results to upload, and its lost region has only workers.

## What is left

A liar with new accounts still costs the watchers its disputes, which are the remaining 0.1. One that has earned trust is still found last.
Checking a random sample of each account's claims early would find it, but needs randomness that an executor cannot predict. That was not built.

## The plan's estimate

In the night of 656 s, plans were 0.34 to 0.68 of the waits until finality. We suspected rates that were measured on an idle machine. But the largest owner's plan of 281 s
is close to its share of the measured work on the watchers' 176 cores, 264 s. The other owners arrived later with 40% of the work, and the night took 1.44 times its floor.

The ten smallest owners waited 9 to 40 s longer than planned. Their submissions took 6 s. The rest is probably a hoarded lease or a dispute, of which each batch needs only one.
A plan [excludes](../docs/guides/batches.md#the-plan) later submissions, late leases and disputes, and cannot know them. We left it unchanged.
