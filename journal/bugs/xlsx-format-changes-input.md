# A number format's zeros and prefix were dropped

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The postcode `01067` reached the model as `1067`, and `POL-0001` became `1`.
- **Cause:** Only the formats of amounts were read.
- **Fix:** A format that pads this value or adds an affix is refused in every column that is no quantity. An input may still show a unit.
- **Tests:** `test_a_number_format_hides_no_part_of_a_value`.
