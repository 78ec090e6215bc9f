# A validator change that was approved after a challenge's receipts dropped it

**Found by** the model that fixed [saved-challenge-lost-at-validator-change](saved-challenge-lost-at-validator-change.md), as that fix's limit.

**Symptom.** Five of seven validators saved a challenge, and its sender died. A change to four validators was approved and took effect
before any block held the challenge. The lie became final.

**Cause.** A quorum of the successor need not include an honest holder, and nothing made the switch wait for the holders.

**Fix.** The handover waits for watermarks of the current set (V1). Any quorum of it includes an honest holder, which vouches for nothing
beyond its receipt. A waiver does not skip this. The quorum that makes blocks also signs watermarks, so dead validators can still be replaced.
A change without a handover keeps every holder and its f, so it needs no wait.

That covers receipts up to 4 blocks above the approval. For later ones the client requires a quorum of both sets, but a stale reply could hide the
approval. It now reads a state that is at most 5 blocks below the receipts.

**Rejected.**

- Waiting for a number of leaders' turns. Delayed messages can outlast any number.
- Awaiting both lanes at the approval's height. A holder can vouch for `dispute` before a sybil's challenge moves its own there, and for
  `challenge` afterwards.
- No margin above the approval. A halted chain never certifies its last state, so a watcher could not report its challenge as saved.
- Requiring the former set's watermarks after the switch. Its members may be gone, and no window would close again.

**Cost.** A handover takes at least about eight blocks, and waits while fewer than 2f+1 validators vouch for one of the two lanes. Each block
makes one more read. A change that is approved under protocol version 4 keeps the released rules.

**Tests.** `a_saved_challenge_outlasts_a_change_that_is_approved_after_its_receipts`,
`a_saved_challenge_that_changes_its_lane_still_delays_a_change` and `receipts_count_only_with_a_recent_state`.
