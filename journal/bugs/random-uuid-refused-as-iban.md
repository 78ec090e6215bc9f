# Ordinary ids were refused as IBANs

- **Found by:** Models that tested the limits and the clients.
- **Symptom:** One UUID in 4.5 million, and one in 97 ids such as `BE20270110000001`, refused its whole file.
- **Cause:** Each cell was judged alone.
- **Fix:** UUIDs are exempt. Other texts with the form of an IBAN are counted by column and country, and refused if more have valid check digits than chance explains.
- **Cost:** A few real IBANs among hundreds of such ids of the same country pass.
- **Tests:** `a_uuid_is_no_iban`, `a_column_may_have_as_many_valid_check_digits_as_chance_explains`.
