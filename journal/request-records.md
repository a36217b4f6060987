# One record for each request

A review found that lifting a legal hold and deleting a namespace logged no line at all. Nothing counted by key, and a slow query showed only as "execution". All three need the same facts, so there is one record, and [three readers](../docs/operating/audit.md) of it.

## Who makes it

| Option | Why not, or why |
|---|---|
| The owner | It never sees a 401, and hedges and resends between nodes would give several records for one request. |
| The router, parsing the bodies | It passes them on unparsed and sometimes gzipped, which is what makes it cheap. |
| The router, with facts that the owner sends beside its reply | Chosen. A query's facts have no field names, and take about 25 bytes. |

The price is that a change whose reply never came has no facts. Such a write may have been a deletion, so it is logged as one. A request whose client hangs up is recorded as its future is dropped, or hanging up would be a way to delete unseen.

## What it waits for

Nothing. To save a record before its reply would add a round trip to each deletion, and would stop the cluster when a log's disk fills. So a crash loses the last moments, and a full queue drops reads before deletions.
Callers without a key get 100 lines a second, or anybody could push a deletion out of the queue.

## Usage

Adding up the audit log would need every read in it: 50 GB a day for 1,000 queries a second. So nodes count in memory, and do so by default, since last month's cannot be turned on afterwards.
An object for each minute would make a month of 16 nodes 690,000 GETs. One for each hour, swapped every minute, makes it 11,500.

## Cost

By the counted costs, a query makes no more allocations. It allocates 300-860 more bytes, and its reply is 100 bytes longer.

Three clusters of four nodes ran side by side, once, for 30 s, on a busy machine: `freshet bench headline --scale 0.04 --query-rate 1500`. One run cannot resolve differences as small as these.

| | Node CPU for a query, ms | |
|---|--:|--:|
| Before | 0.879 | |
| By default | 0.882 | +0.3% |
| `--audit rows --audit-log bucket` | 0.887 | +0.9% |
