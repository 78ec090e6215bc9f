# Rules for jobs files

## The problem

The reader had 1,410 lines of patterns, most added for one file that a tester had found. They knew Dutch postcodes and UUIDs,
and missed ordinary mistakes: 80,000 in a column `currency` of JPY was paid as EUR, `Total,2,2000.00` became a job, the input `nan`
settled at 0.00, and a retry with `12345` for `0012345` paid twice. Seven known issues asked for still more patterns.

## Damaged files with the bytes of valid ones

No reader can refuse the left file and accept the right one. Tests build such pairs, and assert that their bytes are equal or accepted.

| Bytes | Damaged | Valid |
|---|---|---|
| `j2,p,9,25` at the end | `250000.50`, cut | A limit of 25 without a line ending |
| `Acme,Ltd,` under `beneficiary,notes,` | An unquoted name | `Acme`, the remark `Ltd`, an empty column |
| `1234,5678,` under `limit,notes,` | Four decimals | A limit and a postcode |
| `5000,4 Dam,` under `limit,notes,` | 5000.4 with a unit | A limit and an address. This one is refused, and quotes resolve it |
| `Cologne,Meier,2027` above the header | A job without `step_limit` | A title |
| The input `12 500` in every row | Grouped digits | Two numbers |
| `limit (` A3 A4 `)` on a chain in USD | `￥` in GBK | `＄` in EUC-KR |

So the manual states this once, and offers two declarations in place of guesses: control totals, and formats with typed cells.

## Options

| Question | Tried or considered | Chosen |
|---|---|---|
| Equal ids | Unicode's whole confusable skeleton merges `l` with `1` and `O` with `0`, and so refuses base-62 counters. Case folding merges case-sensitive keys. Dropping all trailing zeros merges `1.1` and `1.10` | The skeleton for non-ASCII characters only, and whole numbers by value |
| Joined ids | Only a whole id was a number. A spreadsheet turned `007/01`, joined from two columns, into `7/1`, and the same event paid it again. Dropping the zeros while joining would change the id in the bank's file | Each part between slashes is compared by value |
| Other columns | A list of dangerous headings misses `Selbstbehalt`. Refusing all unknown columns refuses every remark | By content: a number, scale or currency needs a descriptive heading or `--ignore-column`. A numeric `rate` or `premium` was ignored, and now needs that flag |
| Totals row | Skipping by the label alone drops a job. Skipping by the sum alone drops `c,2,200` after two jobs of 100 | Skip only if label, count and sum agree; refuse the doubtful rest |
| Split amounts | Patterns for postcodes, UUIDs, rates and number lists | The number parser decides whether two cells are one amount, so `250000,042` is two cells in EUR and ambiguous in KWD |
| Split text | Judging each row alone | A writer appends separators to all rows or none, so one row without a split acquits the file |
| Signs in headings | A table of 22 byte sequences | Decoding with `encoding_rs`, which also covers Big5 |
| Formulas | Any saved result counted. But XlsxWriter, and so pandas, saves 0 for every formula: three limits were read as 0.00. Refusing only 0 would miss a stale result | Refuse every formula of a workbook with `fullCalcOnLoad`, which a spreadsheet clears when it saves, or with `calcOnSave` off, which the first fix missed |
| Merged cells | They were empty below their first row, so a pandas `MultiIndex` lost `payer` and `aggregate_limit`. Copying the value down would guess that a merged `limit` is each row's | Refuse them in the columns that are read. The first fix missed all but the first column of a range |
| Units outside the cells | `Amounts in thousands` above the header, `TIV (M€)`, `tiv_usd`, Excel's accounting format in dollars and JPY under `curr_code` all passed as EUR. Refusing a currency code in any ignored column would refuse the country `CHE` and the peril `MNT` | Titles follow the rule for headings. The titles `Country:,CHE` and `Rainfall in %` are refused |
| Units that the lists missed | A format in `zł` or `TEUR`, JPY under `iso_code` and the title `Amounts in EUR m` still passed. Refusing text in every cell's format would refuse an input in `m`. Refusing every title would refuse `Flood jobs`. The list of currency headings stays, because it also finds `$` and `yen` | Two rules without a list: a limit's format has no text but the chain's currency, and a column of only currency codes has no other. `Fr.` on a chain in CHF and a column of only the peril `MNT` are then refused. Free text is a [known issue](../docs/known-issues.md) |
| Archive bombs | The sizes that a ZIP file states can be false | Decompress once into a counter, up to 1 GiB. Cells count toward the same limit, which bounds shared strings and run lengths |

## Measurements

Reading 400,000 rows of five columns from pandas, once, in a development build on a loaded machine. The two libraries were not
optimized, so these are upper bounds. No release build was timed.

| Format | File | CPU time | Peak memory |
|---|---|---|---|
| CSV | 26 MB | 8.5 s | 229 MB |
| Parquet | 6 MB | 10.9 s | 217 MB |
| `.xlsx` | 16 MB | 17.1 s | 243 MB |

Of 127 generated variants of two jobs files, 84 give the clean file's result, against 81 before. None is newly refused.

## Wrong guesses and costs

- That half the code would do. Every simpler rule for titles, splits or dates in inputs either refused a file that the old tests accept or
  passed one that they refuse. With the new rules, the reader grew from 1,410 lines to 2,260, of which 260 read the two formats.
- One old refusal is gone: `Flood,Rhine,2027` above the header is now a title even if a job is called `Storm`.
- The Parquet library panics on some damaged pages (seed 1991 of the fuzz test). Python and tests catch that. A release build cannot, so
  its panic hook reports the file as damaged. All 647 panics in 500,000 fuzzed files were one missing bounds check, but checking each page
  first would need a second decoder. It also trusts a page's own size, up to 2 GiB.
