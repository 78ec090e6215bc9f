# Payment files that a bank executes

## Problem

A run is recorded for good, and a bank rejects a whole file for one bad row. The export checked only the ISO schema, so
it wrote EUR files without a service level, names of 128 characters and any Unicode text. Looking at a file recorded
its run. The next export was then empty, and replaced the earlier file.

## Checks before the record

The export now writes the whole file in memory from the payable jobs before it records the run. A dry run is that step
alone, so it cannot check less than the real export. Listing the checks separately had already missed the 18-digit total.

The ledger still chooses the set, so a job can settle between the check and the record. No rule may then make the run
unwritable for ever. An edit of the bank details corrects a missing row, name, QR-IBAN or BIC. The two rules about the
composition of a run apply only before the record: a recorded run that breaks one becomes a file without a service level.

## Choices

The limits come from the European Payments Council's guidelines, as quoted by other implementations. No file was sent to a bank.

| Question | Chosen | Rejected |
|---|---|---|
| A long or accented name | Shorten and convert it | Refusing would stop most European files |
| A name in another script | Refuse it | The converter reads Japanese names as Chinese, and banks compare the name with the account |
| SEPA and other transfers in one run | Refuse the others by name | One instruction for each kind is valid ISO 20022, but some banks take the kinds through separate channels |
| An address | Optional | Requiring the debtor's for GB and CH would break working bank details, and the debtor's bank knows it |
| IBAN structure | `iban_validation_rs`, with registry release 103 | `iban_validate` 5.0.1 refuses PK and HN |
| National check digits | Countries with one rule for all banks | DE and GB need tables by bank that change several times a year; NL has dropped its rule |
| Marking a test network's file | A column, a comment and the initiating party | Other payment ids would no longer match old files and bundles. The test currency XTS would hide the amounts' real format |
| Where a preview goes | `--output`, marked and without the paying account | Standard output has no equivalent in Python, and a large run is 12 MB |

`evidence verify` writes a pain.001 file again and compares it, so the earlier layout stays for files of release 0.3.0.
The absence of `ChrgBr` identifies it.
