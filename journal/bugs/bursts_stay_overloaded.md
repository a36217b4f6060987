# Without a lease, a node went on refusing queries at a load that it could carry

- **Status:** fixed
- **Harm:** lost service
- **Test:** `refusals_end_after_a_stall_even_if_proofs_release_queries_in_bursts`, `without_sponsors_a_thread_that_has_room_ends_its_refusals` and `without_sponsors_an_overload_is_still_refused` in `crates/server/src/admission/tests.rs`

## How it showed

In [the measurement of what the corrections cost](../cost-of-corrections.md), four nodes of three cores missed 3-6% of 6,000 queries a second by default, and none with a lease.
That run did not keep the kind of each miss. So it is an inference that they have the cause below, which the test shows on the queue alone.

## Cause

A queue that counts as overloaded refuses a newcomer whenever it holds over 20 ms of work, and each refusal prolongs the overload by a second (`Fifo::is_full`).
Without a lease, one read of the roster releases many queries at once. Such a burst can be over 20 ms of work though the thread is idle before the next, so the overload never ends.
In the test, a thread that is 70% busy refuses 11% of its queries a minute after one stall.

## Fix

Without a lease, a queue refuses nothing if it has been short at any moment of the last 200 ms, and a crowd of short lines must last as long. A thread that has room catches up between bursts, and an overloaded one does not.
With a lease nothing has changed. In the tests, a thread that is 90% busy refuses nothing, with searches of 50 µs to 5 ms, in one namespace or in 250.

On real processes, a node on one core got about 70% of what it can serve, then 2.5 times as much for 5 s, and then the first rate again. Without a lease, `2ccaaba` refused 191 queries in the next 4 s, and 36 in the 10 s after.
With the fix it refused none in either. With a lease it refused 10, and then none. Each is one run. The four-node measurement above was not repeated.

## Cost

Without a lease, the queries that an overloaded node takes wait longer. At twice its capacity, a simulated thread was 76-98% busy, and the longest wait for it was 0.17-0.39 s.
