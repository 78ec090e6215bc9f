# `batch wait` downloaded every input

**Found by** the tester of summaries, a model.

**Symptom.** For 200 settled jobs of 20 KB at 1 Mbit/s, `batch wait --timeout 20` failed. It had taken 0.5 s.

**Cause.** A fix of [a hidden cancellation](wait-hides-cancellation.md) read every specification.

**Fix.** That part was undone.

**Test.** `a_wait_downloads_no_large_input`.
