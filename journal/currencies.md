# Minor units of a currency

## Problem

Every currency had two decimals. A program that set a payout of 12345 minor units was exported as 123.45 JPY, 100
times too little, and as 123.45 KWD, 10 times too much. Any three capital letters were a currency.

The ledger counts minor units and is right. Only the text form is wrong, but `Amount` has one through `Display`,
`FromStr` and serde, in error messages, CSV, JSON, the genesis and the dashboard. None of those traits takes a context.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse every currency without two decimals | Excludes Japan, Korea and Kuwait |
| Remove the three traits and pass the currency | The compiler finds every use, but every ledger row and refusal that derives serde or `Error` needs a second, printable type |
| Store the decimal count in each `Amount` | Borsh decoding has no context either, and the released encoding has no room |
| A format per process, with an override per thread | Chosen. No row, refusal or report changes |

The risk of an ambient format is an amount that is parsed before the genesis is loaded. `batch submit` and the
arguments of `account transfer` did that. So the format of a process is fixed at its first use, and `Client::new`
fails if it differs from the chain's: a wrong order is an error, never a wrong amount. The override per thread is for
Python, where one process can have clients of several chains. Each client already had its own threads.

## Existing chains

The chain id hashes the genesis in minor units, so reading an old JPY genesis as yen would give another chain. Such a
chain keeps hundredths. Its payouts cannot be repaired, because the ledger does not know whether a program set yen, as
the manual said, or hundredths, as its reports suggested. Reinterpreting the amounts would multiply balances, limits
and already exported runs by 100. So the chain stays readable, and clients refuse new batches and payment runs on it.

For the same reason a test pins the library's table: an update that drops a withdrawn code would stop a chain.

## Default parameters

They keep their number of minor units. `min_bond` is 100.00 EUR, 10,000 JPY or 10.000 KWD, which are within a factor
of four in value. Keeping whole units would have made it 100 JPY, and the minimum fee of 0.01 does not exist in yen.

## Three decimals in a jobs file

`250.000` is the usual way to write 250 KWD, and a German spreadsheet's way to write 250,000. A comma-separated file
has a decimal point, so there it is 250 KWD. With another separator it stays ambiguous and is refused.
