# An enum's member arrived as `Peril.FLOOD`

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The model got the member's name in place of `flood`, and paid 0.00.
- **Cause:** `str(word)` calls a subclass's `__str__`.
- **Fix:** The text itself is used.
- **Tests:** `test_an_enum_member_is_an_argument_by_its_value`.
