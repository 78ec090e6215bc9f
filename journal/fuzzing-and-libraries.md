# Fuzzing, and assumptions about libraries

## Problem

Fuzz tests had been added decoder by decoder, and nobody had listed the decoders. They were seeded mutations with no feedback,
which cannot find a tag or a length that is far from a sample. Several assumptions about libraries stood only in comments.

## Inventory

Listed by searching for every call of `decode` and `from_le_bytes`, and every function named `parse_*`, `decode_*` or `verify_*`.

| Source | Already fuzzed | Added |
|---|---|---|
| Clients | Every HTTP request in both encodings, transactions, ELF files, witnesses, start states, shards | Turn queries |
| Peers | Blocks, relayed shards, mempool messages, guard replies, validator sets, addresses, sync parts | Sync requests and offers; chunks with a forged size |
| Validators' replies | Range proofs, finality proofs | Whole query replies through the client, row keys, turn hints |
| Users' files | Jobs, bank details, payment files, evidence bundles, keys | Genesis, with the text forms of amounts, hashes and keys; client configuration |
| The node's own files | State pages, shard indexes | The state log, height files |

These have no fuzz test of their own. Admissions and the storage and start-state replies use derived Borsh decoders only. Row
values, saved challenges and stored validator changes are decoded after a proof or checksum. The workers' core queue is three
integers a record, and a data file's name is four fields. Instructions are covered by the engine's random programs.

## The long run

| Option | Cost | Choice |
|---|---|---|
| `cargo fuzz` targets | A second copy of each test's fixture and assertions, and private decoders made public | No |
| Call libFuzzer's `LLVMFuzzerRunDriver` from `fuzz_decoder`, in a temporary build with `-Cpasses=sancov-module` | About 20 lines, on stable Rust, with no sanitizer | Yes |

24 tests ran coverage-guided for 180 s each on a busy machine, 87 million inputs in all. Transactions ran for 60 s on each of
eight states of a dispute, 7.7 million inputs. Feedback mattered most there: a run reached 5,369 to 7,608 edges, and the 200 seeded
mutations of one transaction 2,201. Seven tests do not use `fuzz_decoder`, among them the loader's and the witness verifier's. So every fuzz test
also ran with 30 times its seeds, the HTTP one with 10 times. The test of turn hints is newer than these runs.

It stopped once, after 10,905 inputs. From another transaction it had built an `ActivateProtocol` with an unknown version,
which the test put into a block, and the ledger refused to execute that block. That is rule U4, not a defect: no mempool admits
the action, and validators do not vote for such a block (`neither_a_client_nor_a_minority_activates_a_later_version`). The
transaction runs were repeated without that action.

## Assumptions

Each was read in the source of the pinned version. None was wrong. [Consensus](consensus-library.md) and
[audit](audit.md#assumptions-about-libraries) list the earlier ones.

| Assumption | Source | Test |
|---|---|---|
| BLAKE3's `hash_many` with our flags equals `keyed_hash` on every processor. The crate itself batches only 64 and 1,024 bytes, and our tests had used only the widest back end | `platform.rs`, `portable.rs`, the flags in `lib.rs` | `every_back_end_batches_nodes_and_leaves_like_keyed_hash` |
| `reed-solomon-simd` gives equal shards on every processor, at every validator count. It selects its engine at run time and its algorithm by the counts | `engine_default.rs`, `rate_default.rs` | `every_validator_count_encodes_like_the_portable_engines_and_decodes_from_recovery_shards` |
| Its shards are stable across versions if their size is a multiple of 64, and it detects no corruption | Its README, `decode` in `lib.rs` | `commitment_format_is_pinned`, `shards_that_are_no_codeword_never_decode_to_wrong_bytes` |
| commonware syncs a vote before it sends it | `sync_journal` in `simplex/actors/voter/actor.rs` | `all_validators_resume_after_repeated_power_loss` |
| A panic in any of its tasks stops the node | `catch_panics` in `tokio/runtime.rs` | `a_panic_in_any_task_stops_the_whole_runtime` |
| Its real storage does not report an unreadable journal as absent. The simulation replaces that code | `scan` in `storage/tokio/mod.rs` | `an_unreadable_partition_is_an_error_and_a_missing_one_is_distinct` |
| It numbers participants by sorted key | `ordered.rs`, `multisig/mod.rs` | `the_proofs_of_a_running_cluster_verify` |
| It panics when it cannot bind | `lookup/actors/listener.rs` | `an_address_in_use_is_reported` |
| A Borsh length reserves at most 1 MiB before its bytes arrive | `de/hint.rs`, `de/mod.rs` | None; libFuzzer's allocation limit was never reached |
| `sync_data` is `fdatasync`, and its error reaches the store. A new name needs a sync of the directory | The standard library's `sys/fs/unix.rs`, fsync(2) | `a_real_file_reports_a_failed_sync_or_append`, `failure_at_every_write_loses_no_confirmed_commit` |
| A real directory behaves like the in-memory one of the fault tests: appends after a truncation, open handles after a rename or removal, short reads | `O_APPEND` in the same file | `memory_disk_matches_a_real_directory` |

ARM's NEON back ends of both libraries were not run. The same tests cover them on such a machine.

commonware calls `syncfs` at each start (`storage/mod.rs`). So a validator's start waits for all unsynced writes on its file
system, other programs' included.
