# The headline's last tenth: cold caches

## The problem
On 32 cores with only AVX2, the headline [took](tail-latency.md) 16 of them where the first version took 15, and no function but two kernels had 3% of the time.
We looked at the instructions within the largest of the rest. Nearly all of their time was the first load of some line of memory, or of their own code.

## Each change by itself
| Change | Gain |
|---|---|
| A helper joins the leader at 32 tasks' worth of work, and not 14 | 11% of the nodes' cores in one pair of clusters, on a busy machine |
| Direct calls between crates | 2% of the cores, likewise |
| Loading look-ups, dictionaries, postings and the tail's next window ahead | 4 to 7% of a search |
