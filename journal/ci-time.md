# The time of CI

**Problem.** `.ci/run` took 30 to 36 minutes on 32 cores. The target is 15 from a clean checkout, and 3 for a quick tier once built.

## Where the time went

One run of all 1,725 tests, each in its own process, 12 at a time beside other builds. CPU time includes a test's child processes.

| Tests | Count | Sum of wall times | CPU | Longest |
|---|--:|--:|--:|--:|
| `cli`, mostly networks of real processes | 182 | 3,725 s | 2,526 s | 175 s |
| `client` | 228 | 698 s | 499 s | 118 s |
| `engine` | 151 | 673 s | 518 s | 30 s |
| `ledger` | 460 | 597 s | 535 s | 30 s |
| `testkit` | 34 | 345 s | 246 s | 82 s |
| The others | 670 | 947 s | 523 s | 63 s |
| All | 1,725 | 6,985 s | 4,847 s | |

That run took 626 s. The tests need 81 CPU-minutes, and their clean build 64. So 32 cores were idle most of the time, and no test had to shrink.

**Wrong guess:** that the networks use up the cores. One averages 0.7 of a core. The loss was in the order: Cargo runs 29 binaries one
after another, each until its longest test ends, and the script ran that twice, between lints, two builds of old releases and Python.

## Options

| Change | Effect | Kept |
|---|---|---|
| One queue for all tests, ignored ones included (nextest) | The binaries' longest tests, which add up to over 10 minutes, overlap | Yes |
| Two of nextest's threads per network, four for chaos and rejoin, and those first | As many networks at once as before, and no long test starts last | Yes |
| Lints and the Python extension in a profile without optimization | 13 and 6.5 CPU-minutes, beside the tests' build instead of waiting for its lock | Yes |
| Python's tests beside Rust's | Their 229 s are nearly all waits for blocks | Yes |
| Recorded blocks instead of old releases | Two builds of the whole product fewer | Yes |
| Temporary files on tmpfs, if it has 8 GiB and allows execution | One test's syncs no longer delay another's blocks. Not measured alone. The test of the Tokio runtime's storage still uses the disk | Yes |
| A core queue per test | It delays a job only while as many others run as there are cores, and no failure was traced to it | No |
| One build of the dependencies for tests, lints and Python | It would serialize them on one lock, and the extension would no longer be built by maturin with its own features | No |
| Less optimization for tests | Not tried: they already need more CPU time than their build | No |

## The README's command

`cargo test --workspace` still works, and still limits its networks. But CI must run the README's command, and only once, so that is
`.ci/test`, which installs nextest with Cargo if it is missing. A fallback to `cargo test` would have been a path that CI never runs.

Compilation ends before the first test starts. On two cores nothing is gained by overlapping them, and a starved network misses its leases.

## Result

On 32 cores at 9888e52, with the build done, `.ci/run` took 534 s, of which the 1,529 Rust tests took 519 s and Python's 237 s beside them. The
stages before the tests took 337 s and 374 s from two clean checkouts, both beside other work. The sum, 14.5 to 15 minutes, was not measured in one run.
The longest test is a model check of 193 s that starts late. The quick tier, two cores and ten runs in a row are not measured.
