# Error replies exceeded 512 bytes

**Found by** a model that tested the HTTP API.

**How it showed.** An error that quoted a long request had 532 bytes of text.

**Cause.** `abbreviate_text` added its marker to the limit.

**Fix.** The marker counts towards the limit.

**Cost.** None.

**Test.** `the_marker_counts_towards_max_bytes`.
