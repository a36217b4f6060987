# One rule for resends

**A change has a key, or is applied as it arrives.** A current SDK's call is given a key. [The manual](../docs/api/resends.md)
states the rule. This page replaces much of [late duplicates](late-duplicates.md) and [deferrals and probes](deferrals-and-probes.md).

## The problem

At `78f40ed8`, a node guessed which attempts were duplicates, from their bytes, their runtime and signs of a proxy. Scripts
on real processes showed that it guessed wrong in both directions.

| Case | `78f40ed8` | Now |
|---|---|---|
| 15 ordinary stories with `curl` or `requests`, directly and through nginx, such as open, closed, open | 11 end in a 409 | all pass |
| 960 SDK calls that toggle a row, on a link that loses or delays 12% of requests | 88 and 96 errors | no error, no wrong read |
| The same with keys | no error, no wrong read | the same |
| The same with no header, where the relay hides hang-ups | 624 errors, no wrong read | no error, **7 wrong reads** |
| nginx resends an SDK's POST of 3 KB | a deleted row comes back | it stays deleted |
| A keyed attempt is held while its resend gets a 424 | an overwrite is undone | it stands |
| A used key is sent again after a deletion under a revoked key | the row comes back, under the default key | 503 |
| A keyed job is run again after 340 s | a final 503 | its first answer |

The fourth row is the price. No server can tell a held attempt whose hang-up is hidden from a new call, so it applies both
or refuses both. With the hang-up, even a second late, none of 25 twins was applied, unless nginx had yet to see it.

## Deferring every attempt

Only some first attempts used to be deferred, so all others had to be recognised. If every attempt is deferred, none does:
a call sees one 202, and so has one key. That had been tried for TypeScript, and [undone](bugs/runtime_copies_a_write.md#what-failed).

| What failed then | Now |
|---|---|
| A body was on one node, and its loss failed the call | It is on two: the one that received it and the owner, or else the next in rank |
| Bulk loads ran out of retries on their fetches | The owner checks its backlog as it takes the body, so the 429 goes to the POST |
| Answered bodies were kept for lost replies, and pushed each other out | A body goes when it is answered. A later fetch is answered from the receipt |
| Calls failed during an upgrade | Until all have `format-8`, only small first attempts are deferred. A deferred resend still checks the counts |

The fetch travels to the owner without the body, so that crosses the network once, as before. A token is bound to its
request, so its body is not hashed, and its receipt leaves no trace in a digest.

A request counts as an SDK's only if it has a retry count as well as the preference. By RFC 7240 a 202 means that the work
has begun, so a script that sends only `Prefer` might never fetch, and would lose its write.

**With one node there is no second copy.** If it is killed between a 202 and its commit, a call of over 1 KiB is told that
its outcome is unknown, where its resend used to succeed after the restart. A copy in the bucket would cost every write a
round trip. A key avoids it.

### Its cost

**The aim was a tenth of a write's time and CPU. Small batches miss it by far.** Three nodes and an indexer took batches of
128-dimensional rows into one namespace, through random nodes, with 100-200 ms to the bucket. One build was sent counted and
deferred writes in turn, by a Python program. It was built at `opt-level` 1, and shared 32 cores with a load of 60 to 85.
So only the ratios of CPU mean much, and the times need measuring again on a quiet machine.

| Offered | | Nodes' CPU a write, µs | Median, ms | Served a second |
|---|---|--:|--:|--:|
| 4,000 batches of 3 rows a second | Counted | 365, 322, 297 | 481, 551, 500 | 3,999, 3,985, 3,999 |
| | Deferred, with a timer and a message to release each body | 530, 488 | 595, 697 | 3,984, 3,740 |
| The same, on a busier machine | Counted | 432, 383, 387 | 1,021, 857, 529 | 2,575, 2,804, 3,986 |
| | Deferred, with one timer for a tenant, and releases sent together | 669, 599, 623 | 1,597, 1,031, 910 | 1,504, 2,432, 2,272 |
| 150 batches of 100 rows a second | Counted | 7,193, 7,333, 7,120 | 1,912, 871, 870 | 150 |
| | Deferred, likewise | 8,013, 7,960, 7,927 | 1,632, 620, 516 | 150 |

That is about 55% more CPU for a batch of 4 KB, or 0.7 to 0.9 of a core at 4,000 a second, and 10% more for one of 130 KB.
No write failed. The timers and the releases were a wrong guess: sharing them gained nothing that showed through the noise.
A profile has no peak, and the kernel's share stays at a third. A deferred write simply takes two requests from its client
and one more between nodes.

An optimized build without link-time optimisation later took 288 and 280 µs on the nodes for a counted batch of 4 KB, and 398 and 413 for a deferred one, at 4,000 a second.
That is 43% more, or a quarter more with the indexer's 200. By the profile, the second HTTP request is about half of the difference, the offer a quarter, and the token a sixth.
**So no form that defers every attempt can reach a tenth:** the second request alone costs more. Nor is there a safe form that does not. A proxy's copy and a new call
have the same bytes and headers, and differ only in whether a client fetches them. Sending offers together would save at most a sixth of the difference, and was not built.

| Cheaper form | Why it is not as safe |
|---|---|
| Apply a first attempt whose bytes are new, and defer only repeats | That was the old rule. A proxy's copy is such a repeat, and the live SDK fetches it |
| Hold the body on one node | One kill failed one or two of 24 clients' calls. With two, it failed none of 956 in two runs |
| Carry more in the token | Proxies limit an address to a few KiB |

A call with an `Idempotency-Key` is not deferred, and pays none of this.

## A key's answer for a day

A trace in a digest has 32 bits beside its hash. Three ways to keep the answer were weighed.

| Option | Bytes a key | Why not |
|---|--:|---|
| Wider traces | 48 or more, for counted requests too | A new format of digest, with a reader for the old |
| A trace for each count | 64 | |
| **Digits over as many traces as they need** | 32 for an ordinary write | |

The second trace is filed under the key and the request together. That checks the request for nothing, and without it
another change under a used key would be told that it had succeeded. Older builds see only more traces. An answer that is
encrypted, because it quotes ids or values, cannot be read when it is digested, and must leave the bucket with its rows.
It is still "unknown" after five minutes. A late update gets its 200 with the present schema or settings.

A 424 is not filed as an answer. The log that cannot be read may hold an earlier 200 for that key, and the later receipt
would hide it once the log is back.

## What was kept

- **The receipt of a change with no header,** which is now only a hash and a time. Deleting it was the plan. But a new
  owner could then drop a hung-up twin only by probing every connection for its first five minutes, which is every write
  to an idle namespace. The receipt rides in the write's own entry.
- **An older SDK's second deletion of a name in five minutes is still refused.** Its own transport sends a DELETE again
  after a lost reply, with the same count and on a live connection, and a node receives the same from a second call.
  Applying it would [erase the next namespace](bugs/async_delete_applied_twice.md) after one lost reply.

## What went wrong

- Refusing every client's key in a gap also refused `freshet import` and `freshet erase`, just when they are needed. Moving
  the tools to deferral would have made an import fail with a lone node. They keep their keys, and defer a change only
  if its new key meets a gap.
- A token passes a gap only if it is younger, by the namespace's age. An owner that is killed loses some of that age, and
  the 202 now comes before the takeover, so a new call was refused in one seed of five. A deletion now records the
  bucket's time of day as well.
- A repeated write with no header that changed nothing waited out an outage. It had been refused promptly only because it
  was taken for a duplicate.
- The product did not shrink. The guesses went, and the second copy and the answers in digests took their place.
