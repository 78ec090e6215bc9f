# Where the time of the brief's night goes

## Questions that one machine cannot answer

1. How long do the brief's night, both storms and 400,000 jobs without compute take after the fixes since 0.6.0, and what do the machines do meanwhile?
2. What is that night's limit? It needs the time of `batch run-local` on the workers' own machines.
3. Why do 2,000 executors use three times that CPU time?
4. What does each group of changes gain with 100 validators that are 100 ms apart?

The smallest cluster that answers them has 100 validators of two cores in four sites, 24 workers' machines of eight cores, and one client.

Three more questions need more disk than one machine has, and so seven validators, four workers' machines and a client:

5. Does a dataset of 20 GB upload, and do jobs that read it settle?
6. Is a catastrophe slower after a year of history?
7. Are 20 owners with their own models slower than with one?
