# A reply's reason published an IBAN or a name

**Found by** a model that followed other testers' leads.

**Symptom.** The reason `DE89370400440532013000` was stored on the ledger.

**Cause.** Any 35 letters and digits counted as a code.

**Fix.** A stored code is one of ISO 20022's without a digit, or has a digit and at most four characters. Longer proprietary codes are no longer shown. Stored reasons cannot be erased.

**Test.** `no_name_or_account_becomes_a_reason`.
