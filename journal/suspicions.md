# Suspicions, and what came of them

Each of these was suspected after `2dae3d4` and had not been reproduced.

## Admission, routing and connections

| Suspicion | What was tried | Outcome |
|---|---|---|
| A namespace is released before its fold ends, again and again | Six busy namespaces on a simulated node with two places | Reproduced, and [fixed](bugs/released_before_its_fold.md) |
| Two nodes redirect to each other for 10 s after a handover | A simulated successor that releases the namespace at once | Reproduced, and [fixed](bugs/redirected_in_a_circle.md) |
| A flood of connections delays another tenant | 6,000 connections with no key to a real node of 1 GiB | Reproduced, and [fixed](bugs/flood_closes_tenants.md) for connections that the tenant already has |
| A node loses its lease over a link of 2 MB/s | See below | Reproduced. It cost readiness and time, but no member |
| Merges run out of time on an overloaded machine | Only reading. Large builds [no longer wait for idle cores](bugs/fold_waits_for_idle_cores.md), which starved them, and a merge's limit now [allows for its wait in line](bugs/purge_behind_merges.md). Each timeout doubles the next limit, up to 32 times | Likely fixed by those two. The bulk load was not repeated |

**The narrow link.** A real node with a cache of 48 MiB got 60 cold queries a second, and its link was then cut to 2 MB/s for 30 s. Hardly any of those was answered. Its reads of the roster took 1.0-1.3 s, and it
found itself slower than its peers, but it was not evicted, and all of ten queries a second to a small cached namespace were answered. Without a lease it stayed ready, and those took 1.0-1.3 s at the median. With `--lease 1s` it was not ready
from about 12 s on, and they took 0.15-0.2 s. Both were normal within 15 s of the load's end, with the link still narrow.

The window of bytes had grown to 250 MB on the fast link, and stayed there, since only reads that end shrink it. Its least size, 2 MiB, is a second of such a link too. So keeping the lease would take a smaller
window, and another way to tell a narrow link from a distant bucket. That was not built, since it would risk starving reads whenever the bucket's own delay rises.
