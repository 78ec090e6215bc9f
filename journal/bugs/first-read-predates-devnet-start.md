# A command after `devnet up` could read a state from before its end

**Found by** two process tests that each failed once, and a model that read them.

**Symptom.** `account show` gave a balance from before the watchers' registration fees. A test's own client read a balance from before a command's fees. With one validator that took 300 or 400 ms to execute a block, each test failed in 1 of 8 runs.

**Cause.** Heights are ordered only among clients that share a `height_file`, and the start of a devnet and the tests' clients used none. No promise was broken.

**Fix.** `devnet up` stores its height in the file of `client.toml`. The process tests' clients and their second configuration share that file. This replaces the barriers of single tests.

**Cost.** A process test's new client starts from the stored validator changes. `create_validator_client` and the benchmarks keep their own heights.

**Tests.** `commands_and_clients_of_a_test_network_share_their_verified_height` and `devnet_starts_stops_and_resumes`.
