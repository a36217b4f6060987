# One layer for peers

## The problem

A review counted four loops that pinged peers (the detector, peers' clocks, the router's links, and the transport), two detours, and three failures that were recognised by their text. A fourth such failure, the lost job, turned up while mending those.
Each part knew something that the others lacked. The router found a link bad while jobs went on being lost on it. The jobs' detour asked who could reach the callee, while the router's chose at random.

## What was built

| Before | Now |
|---|---|
| The detector, the self-check, the router and the jobs' detour each kept a map of peers | One table. Each has a part of a peer's row, and its rules |
| Three timers, and a task for each link in use | One tick, which sends one ping for all the reasons that apply |
| The router pinged on the connection that carries queries | On the one for membership. At five times capacity, the two nodes that could be asked had each declared a link slow three times, and detours only add work |
| `onward` in a request; `Detour` around a job | `Detour` around any call. It carries the check for a pause, and the third member is one that has just reached the callee |
| Each caller encoded, called and decoded | `Cluster::ask` |

The detector's rules and times are unchanged. Links are sampled every 400 ms and not 500, so that those pings also read the clocks.

## Choices

- **Whose silence counts.** Letting every ping feed the detector would have been simpler. But every node would then watch a silent one, and a node would withdraw if it looked worse than the best of 64 peers and not of two. So only pings of watched peers count for evictions and health.
- **When new messages are sent.** Waiting for `format-5` to be turned on would have left an upgraded cluster without the typed failures until an operator acted. A message outlives no member, so it is enough that all members have the feature.
- **Ignoring an older router's `onward`** would be safe, since the head decides who owns a namespace. But that router's requests would fail for as long as it thought a link bad, so the field is still read.
- **Questions and the feed take no detour,** as before. A follower has the bucket.

## What was left

The transport still has its heartbeat, which closes one dead connection and says nothing of a peer. The router still keeps each replica's load, which comes with replies to queries.
We expected to save about 400 lines, and added about as many, with the large ping and the tests.
