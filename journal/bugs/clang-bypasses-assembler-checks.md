# clang's builds for machine version 1 bypassed `rewrite.awk`

- **Found by:** The test of [integer-copysign-misses-nan](integer-copysign-misses-nan.md), which got `illegal instruction` for `ebreak`.
- **Symptom:** The smallest integer divided by -1 did not fail the job, and frames were not checked.
- **Cause:** clang's driver for bare-metal targets ignores `-fno-integrated-as`, and `-Qunused-arguments` hid its warning.
- **Fix:** `--gcc-toolchain` selects the driver that runs an external assembler.
- **Cost:** The steps of the checks that gcc's builds already had.
- **Test:** `an_overflowing_division_fails_a_clang_build_for_machine_version_1`.
