# Reading a roster that has not changed

## The problem

Every process reads the roster five times a second, and the roster has about 500 bytes for each. So the bytes are quadratic: 25 MB a second at 100 processes, and by arithmetic 2,500 at 1,000.
Nearly all of those reads find what they found before, and the reader already ignored the body when the tag was the same. The least is a reply with no body.

## The options

| Option | Verdict |
|---|---|
| `If-None-Match` | One round trip even on a change. But on Google our tag is the generation, which that header does not take, and each of nine stores would need another method |
| Always ask for the first 4 KB | Written first. A small roster would then come whole in one read. But the folder store gives no tag for a range, so a process would have kept an empty tag, and never won a swap again |
| **Ask for one byte, and for the whole only if the tag differs** | Chosen. Every store has ranges. A store that gives no tag for one only costs a second read |
| Read every five seconds, and let pings carry the version | A roster that is a second old needs [a canvass](outages.md), which asks every member. That is quadratic too, and on the network |

A change that is found this way costs a second round trip. So the whole is read at once if a peer or a head has told of a newer version, for five seconds after any change, and in a cluster of up to eight.
Whoever changes the roster tells every member, so only an operator's change or a process's own eviction is found by the tag.

## What it gained

Real nodes and two indexers, idle, one run each. [The simulation](../testing/simulation/tests/membership/freshness.rs) holds the bytes to that.

| Nodes | The roster, KB | Its MB a second to all, before | After | GETs a second, before and after |
|--:|--:|--:|--:|--:|
| 8 | 5.3 | 0.27 | under 0.01 | 62 |
| 32 | 17.8 | 2.99 | 0.01 | 220 |

An idle node's requests to the bucket were constant already. Its CPU was 15 millicores among 8 and 25 among 32 before the change, and was not measured after it in a release build.

## What is left

The requests are the same: 5,000 a second to one key at 1,000 processes, where S3 allows 5,500.
A node also reads the clocks of up to 64 others, which is most of the growth of an idle node's packets and CPU up to that size. Reading eight was weighed, and not built:
a router that is frozen together with the peer that it asks would then miss its own freeze, in clusters where today it asks the owner.
