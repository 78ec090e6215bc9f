# A cut-off's time zone was dropped

**Found by** a model that tested the clients.

**Symptom.** `events --cutoff 06:00+01:00` used 06:00 UTC, and Python ignored a time's `ZoneInfo`.

**Cause.** The library's parser of a time of day discards a zone and a date, and Python prints no offset for a zone without a date.

**Fix.** The commands use the parser of `settle`, and refuse all but a time of day. Python refuses a time with a zone.

**Test.** `a_daily_cutoff_with_a_zone_or_a_date_is_refused`, and `test_settle.py`.
