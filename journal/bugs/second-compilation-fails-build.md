# A piped source or a sanitizer option failed the build

- **Found by:** The tester of compilers, a model.

| Symptom | Cause | Fix |
|---|---|---|
| Undefined symbols for `<(...)` or `/dev/stdin`, beside a source that maps the data file | The driver [compiles twice](truncation-checks-miss-sdk-builds.md), and the pipe was then empty | A command with a pipe compiles once, with checked loads |
| gcc crashed on a cast with `-fno-sanitize-undefined-trap-on-error` | The plugin's check then needs the sanitizer's report functions, which the toolchain lacks | The driver overrides the option |

- **Cost:** A command with a pipe has checked loads even if no source maps the file.
- **Tests:** `a_piped_source_is_checked_beside_one_that_maps_the_data_file` and `casts_are_checked_if_the_model_disables_sanitizer_traps`.
