# Where the catastrophe's time goes

## Questions that one machine cannot answer

1. With 100 validators and 49 workers' machines, when does each machine finish, what does it do until then, and why are the last ones last?
2. Do the changes that follow from that shorten the night, with 33 censors and with a lost region?
3. Is the silent storm slower than 8dea540's on the same machines?
4. How does the ledger's throughput fall with the number of validators?

The smallest cluster that answers them is that of [the first runs](catastrophe-at-scale.md).
