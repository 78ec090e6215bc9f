# A table's cell is exact or refused

## The problem

[The earlier rules](jobs-file-rules.md) were written for text that spreadsheets damage. Typed cells were trusted, and each library lost
something else: spaces, digits, a format's zeros, an Arrow type. No test wrote files with those libraries. The new one writes twelve kinds
of value into three columns with eight writers, and compares what the model receives. Release 0.6.0 failed 16 of its 36 cases.

Every new refusal also locks out a partial batch of an earlier release, whose file cannot change.

## Options

| Question | Considered | Chosen |
|---|---|---|
| `12345.0000000000` as an id | Respelling it gives a new key to each job that was paid under it. Widening the key changes stored keys | Refuse it, with `--allow-unusual-ids` for those who always had it |
| `12.345` and `12 345` as ids | Judging by the separator or the other columns guesses a locale, and a wrong guess pays twice | Refuse every grouping. Real numbers such as `123.456.789` need the option |
| Outer spaces of an unquoted input | Keeping them changes a comparison with `flood` for a stray space. Trimming them shifts a record that pandas has written | Refuse, unless the row pads its other cells too |
| Floats from 10^15 | Refusing all would refuse a seismic moment of `3.5e20` | Refuse those with more than 12 significant digits. One rounded id in 1,000 has fewer, and any other refuses the file |
| Formulas that give 0 | Refusing each would refuse one empty policy. Refusing only a sheet of zeros misses one with a fresh `SUM` | A column of zeros, without its totals row |
| Arrow types | The `pandas` entry of the metadata misses other writers' durations. Arrow's own reader adds six crates for two fields | 50 lines that read the Arrow schema with checked offsets, guided by the Parquet schema |
| Ids that resemble IBANs | An option alone would switch the protection off for real ones | Count valid check digits by column and country. The option covers at most 5 beyond twice the expected number |
| Files of recorded batches | One pass that collects violations cannot give the old reading of a cell, such as a trimmed input or an ignored `Aggregate limit (EUR)` | Cells carry their violations as data. If the checked jobs are refused or differ from the batch's digest, a second pass ignores all violations and converts as 0.6.0 did. It counts only if it gives that digest |

A retry gets the second pass only if the first refuses, and a correction never does, because it may be meant to replace a misreading.
A retry with another program or step limit has another digest, so the rules apply to it.

## Damage that has the bytes of a valid file

| Bytes | Damaged | Valid | Control totals |
|---|---|---|---|
| A file that ends after any row | Cut there | A shorter night | Detect it |
| `j2,p,9,25` at the end | `250000.50`, cut | A limit of 25 | Detect it |
| `1234,5678,` under `limit,notes,` | Four decimals | A limit and a postcode | Detect it |
| `Cologne,Meier,2027` above the header | An incomplete job | A title | Detect it |
| Limits of `250`, with the scale in an unknown language, another sheet or the covering letter | 250,000 | 250 | Detect it, if they are in plain currency |
| `Acme,Ltd,` under `beneficiary,notes,` | An unquoted name | `Acme` with the remark `Ltd` | Do not |
| The input `12 500` in every row | Grouped digits | Two numbers | Do not |
| The input `25` at the end of the file | `250`, cut | 25 without a line ending | Do not |
| The number 1 in a workbook's `input` | A duration of one day, as pandas writes it | 1 | Do not |

So a production chain requires both totals, or `--no-control-totals`. The count is needed too, because a correction's lost job can have the limit 0.
The error names no total of the file, which a user would copy.

## Measurements

CPU seconds in user mode to read one file in a development build, alternately, on a machine with a load above 100:

| File | Before | After |
|---|---|---|
| CSV, 250,000 jobs | 3.4, 3.2, 2.9 | 3.1, 2.6, 2.9 |
| CSV, 1,000,000 | 13.6, 14.7, 13.6 | 14.0, 13.8, 12.6 |
| Parquet, 1,000,000 | 18.4, 17.0, 17.1 | 18.5, 19.2, 17.3 |
| `.xlsx`, 100,000 | 2.9, 2.4, 3.3 | 2.7, 2.8, 2.9 |

The means differ by −9% to +5%, which is within the noise. Of 128 generated variants of two files, one is newly refused: the period `2 027`.

## Wrong guesses

- That a remark could be judged like a title once it has a currency's code. `Pound Lane, paid in EUR` was refused, which the table of ordinary files found.
- That the first file of 1,000,000 random UUIDs would serve as a baseline. The old reader refused one of them as an IBAN.
