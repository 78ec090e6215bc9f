# An upload on a slow link ends at one lost poll

**Open.** No fix has been tried. 0.6.0 has it too.

**Found by** a model that tested dataset uploads, on real TCP through a router with a drop-tail queue.

**Symptom.** At the documented 300 kbit/s with a queue of 3 to 4 s, `dataset upload` of 256 MiB exited after 30 to 85 s with "no verified reply from any of 4 validator(s)", although all were healthy.
That happened in 3 of 7 runs of faa0180e, 4 of 4 of 470154bc, and 1 of 1 of 0.6.0. It did not at 3 Mbit/s, with 16 MiB, or with a queue of 30 KB, where no pack was dispersed after 240 s either.
Nothing is lost, and a repetition resumes.

**Cause** (read, not traced). The shards fill the router's queue, and up to four groups poll 64 rows each in every block. One poll times out at every validator.
`Upload::poll_blobs` returns that error, whatever the stall timer says. `settle` is not affected, because its client waits through outages.

**Likely fix.** Treat a poll without a reply as one without progress, and poll less often while shards are queued.

**Test.** Expected failure: `an_upload_continues_after_a_poll_without_a_reply`. It loses the replies in a mock, so it shows that one poll ends the upload, but not the congestion.
