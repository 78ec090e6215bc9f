# An id in another notation was paid twice within its event

- **Found by:** A model that tested the clients.
- **Symptom:** `12345.0000000000` and `12345` were two keys.
- **Cause:** `normalize_id` is consensus code, and knows only `.0`, `.00` and `,00`.
- **Fix:** The export compares a wider form of the ids within the event, and asks. It merges no keys.
- **Test:** `a_paid_id_in_another_notation_needs_an_answer_within_its_event`.
