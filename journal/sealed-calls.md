# Sealed calls

**A call is the same call at every attempt, and an attempt that may have been given up undoes nothing.**
This adds to [one rule for resends](one-rule-for-resends.md). [The manual](../docs/api/resends.md) states the result.

## The problem

Testers found 17 bugs of one kind. A fetch or a poll put its call together again from its own key and headers, and from
whatever the owner still had in memory. Besides, three older bugs had been called fixed when only their promise had gone:
a held attempt with no key, a proxy's copy of an older SDK's attempt, and a late fetch. Each brings a deleted row back.

## A copy's snapshot

| Option | Why not |
|---|---|
| Never drop the staged copy | It is done, but a lost node still loses it |
| Rewrite the request to have `as_of` | A source has no retention by default, so a lost node would fail every copy whose source was written. And it would be another request to the owner that is staging it |
| Pin a restore point for each copy | A swap of the source's head for each, and deleted rows that are kept for a copy nobody reads |
| **Seal the stamp, and resume from what is kept anyway** | |

The source's head has the snapshot until a swap lets go of it, and that swap already leaves a point for a copy that is
reading. So the new flag only lets such a copy use them. An earlier build ignores the flag, obeys `as_of`, and so fails or
gives the same rows. The stamp is in the start's receipt, since a resent start must name the same snapshot.

To look the starter's key up again at each poll was weighed, against sealing its grant. But a copy may outlast the
rotation of a key. The whole grant was too long for an address, since a key may have any number of prefixes.

## A held attempt with no key

The aims, in order: no client takes a change that was not applied for a success, no twin undoes a later change, and few
repeats are refused. None may be for a client that follows redirects, or that shows no proxy.

The first idea was a 307 to an address with a key. But the redirected request can be held too, and its key is new. So the
address has a reading of the owner's clock instead, as a probe does. It passes only if the same bytes have not been
answered since, which makes it good for one use with no state and no seal.

**Only a library that is known to follow redirects gets one,** by its `User-Agent`. The first version redirected every
client behind a proxy, and that failed. `curl -f` exits with 0 after a 307 that it does not follow, and `curl -L` has the
same headers. But curl fails on a body that is cut short, unless it is following, so its 307 ended a byte early.
The 15 ordinary stories ran on two real nodes, and the table has how many passed with that version.

| Client | Direct, or plain nginx | nginx with `X-Forwarded-For` | How the rest ended |
|---|--:|--:|---|
| Python's SDK 3.5.1 | 15 | 15 | |
| `requests`, Node's `fetch`, `curl -fL`, `httpx` that follows | 15 | 15 | |
| `curl -f` | 15 | 3 | exit 18 |
| `httpx` by default | 15 | 3 | a 307 |

A tester then broke both of the firm rules. `curl -f -A myjob` got a whole 307, and exited with 0. And over HTTP/2 nginx
turns a cut reply into a reset, so `curl -L` could not follow. No reply suits both kinds of curl. So curl, `httpx` and
any unknown client now get none, every cell is 15, and their held attempts are applied as before.

A listed library whose redirects are turned off must look at the status. A repeat that changes no row gets no redirect,
which the owner finds by comparing. HTTP/1.0 would have been one more sign of a proxy, and was left out to refuse less.

## An older SDK's copy

A redirect does not help: the client still waits, and would follow it. To refuse the same bytes with the same count
would stop nearly every story. So an attempt gets a *mark* that its copy shares and the next call does not, and leaves a
second receipt under that. For a write the mark is the proxy's id for the request. For a deletion it is a cookie,
which Python's SDK keeps.

| Option | Why not |
|---|---|
| The cookie or the id as a key | Threads share the cookie, and a client may use one id for several calls. A wrong match would be a false success |
| Refuse a first change, to hand out a cookie | It uses up a retry, of which there may be none, and makes the next repeat ambiguous |
| The proxy's id for deletions too | The SDK's own transport copies those, and each copy gets a new id |

The first version also took the cookie for a write's mark, and the lack of one in Python's SDK. That stopped an nginx
that resends and gives no id. But behind such a proxy a new client for each call passed only 5 of the 12 stories that 1.21
has calls for, and a tester's eight threads on one client had 2 of 80 writes refused. Those were guesses, and are gone.

| Stories that pass, by any way | `dae61b6f` | Now |
|---|--:|--:|
| One client for a story | 9 | 12 |
| A new client for each call | 9 | 10 |

## A late fetch

A live SDK's retry and a held fetch are the same request. Three ways to ask the SDK were weighed, and not built.

| Option | Why not |
|---|---|
| A redirect | TypeScript's SDK follows none |
| A second 202 | By their sources Python's SDK would nest its polls, and Java's would fail |
| A retryable 503, and let the next fetch through | A proxy that holds one fetch holds its retries too |
| Refuse if the namespace has changed | One pause would fail every call to a busy namespace |
| **Refuse if one of its rows has changed** | |

Deleted rows have no stamps, and the tail is folded within seconds. So the owner keeps a hash of each id that it has
written in the last 100 s. A new owner lacks those, and refuses if the last change before it came after the fetch's timeout.
A fixed 5 s failed a burst of writes, whose fetches queue behind their requests, at an orderly stop. It stays for deletions and settings. Settings have no stamp, so for a change of those it goes by the last receipt.
One that came sooner raced with a call that was still waiting, so the usual loss of one node fails nothing.

The first version took the schema for one part, and every change outside the log for a change of all rows. A tester blocked
an event loop for 6 s, and seven of eight writes that each added an attribute were refused. Now each attribute is a part,
adding one undoes nothing but its dropping, and rows and settings do not undo each other.

Only a fetch that *arrives* late counts. Otherwise all that waited through one takeover would refuse each other.

## A lone node's bodies

| Option | Why not |
|---|---|
| Have the SDK send it again | None does, whatever its fetch is told |
| Do not defer on a lone node | Its calls would have the older SDKs' bugs |
| The bucket | A second round trip for each write, and objects for purges and customers' keys to reach |
| **A file in the cache's folder** | |

An SDK retries for some seconds, so only a restart on the same machine is soon enough anyway. The file's key is in the
token alone, so a file that is left behind can be read by nobody who did not send it.

## What a node cannot tell

Take a client that writes A, B and A on purpose, and one whose first A is held or copied by a proxy and arrives after B.
If the proxy adds nothing and keeps its connection open, a node gets the same bytes on the same kind of connection.
It must apply the one and not the other. A redirect would tell a held attempt, but only at the price of refusing direct
clients that follow none, and it would not tell a copy. For a `DELETE` that price is three of the 15 stories.
