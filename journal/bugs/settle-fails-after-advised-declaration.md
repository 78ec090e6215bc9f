# After the advised declaration, the same `settle` failed

- **Found by:** A model that followed the guides.
- **Symptom:** Status 5 led to `payment declare --corrects`, and the repeat to status 1.
- **Cause:** A repeated submission needed the current declaration.
- **Fix:** It also accepts the batch's first one, and changes nothing.
- **Test:** `settle_accepts_only_the_first_or_the_current_options_of_its_batch`.
