# A report about a recall released a payment

**Found by** a model that tested the clients.

**Symptom.** A refused cancellation (`RJCT`, `TM01`) beside an accepted one made the payment payable again.

**Cause.** Any accepted transaction vouched for the report, whichever message it was about.

**Fix.** A rejection counts by itself only in a report that names the file. A report about a request for a cancellation is unmatched.

**Test.** `a_report_about_another_message_releases_nothing`.
