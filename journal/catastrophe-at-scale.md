# The catastrophe with 100 validators

## Questions that one machine cannot answer

On 32 cores, 100 validators take 19 cores for empty blocks, and loopback has no round trips. So these need separate machines:

1. What limits 400,000 jobs without compute on validators of two cores, 100 ms apart: a block's bytes, its budgets, the leaders' admission, or execution?
2. Does the catastrophe keep its ratio with 33 censors, and with a lost region, when 100 KB results cross capped links?
3. Do silent disputes end one after another when each replay needs 34 of 100 validators?
4. How long do blocks stop after a power loss on every validator, and after a partition that heals?

The smallest cluster that answers them has 100 validators of two cores in four sites, 49 workers of eight cores, and one client.
