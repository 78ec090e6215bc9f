# The monitor and the dashboard waited for standard output

**Found by** a model that tested upgrades.

**How it showed.** With standard output on a full disk both exited, and with a full pipe they answered no request. `gerdt watch --batch-id`
with a full pipe did not exit after its batch had settled.

**Cause.** The fix for the watcher's blocked output missed three waits: both servers printed their URL before serving, and the watcher
joined its printing thread.

**Fix.** A thread prints the URL. The watcher waits at most 2 s for its last line.

**Cost.** A reader that blocks for longer loses that line. The exit status still tells the outcome.

**Test.** `servers_answer_while_their_output_blocks_or_fails` and `a_watcher_challenges_while_its_output_blocks`.
