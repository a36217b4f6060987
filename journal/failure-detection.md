# Failure detection and roster changes

## The problem

After a node is killed, paused or cut off, its namespaces should answer again within 3 s. The
quarantine takes 1.25 s of that, and the swap and its spreading about 0.3 s, so detection has well
under a second. A detector that quick is easily wrong. A wrong eviction never gives a wrong answer,
but it costs a takeover, and wrong evictions come in storms: after a bucket outage, on a starved
machine, across a split. Gossip libraries were ruled out before we began: those tried needed 12 s
and more to report a death among 256 nodes, and the roster spreads membership already.

## What was built

`crates/cluster/src/peers/detector.rs`. Members form a ring by their random tokens, and each pings the
next two every 150 ms. After 500 ms of silence, or at once on a refused connection, it asks three
witnesses, who wait 250 ms. A failed call of any kind puts its callee under watch too.

All figures are from the real code on virtual time with the bucket at 100-200 ms:
`cargo test -p freshet-simulation --test membership detection -- --nocapture`. They run from the
fault until *every* other member has read the roster that shows the eviction.

| Fault | Median | Worst | Runs |
|---|---|---|---|
| `kill -9`, one of 4 | 0.30 s | 0.44 s | 40 |
| Pause | 0.98 s | 1.09 s | 40 |
| Cut off from its peers | 0.98 s | 1.11 s | 40 |
| Cut off from the bucket | 1.07 s | 1.23 s | 40 |
| Pause, one of 2 (no witness) | 1.20 s | 2.22 s | 40 |
| 15 of 16 pause | 4.10 s | 4.16 s | 10 |
| A newcomer starts after all 32 died | 3.49 s | 3.54 s | 5 |
| A quarter of 64 pause at once | 1.82 s | 2.00 s | 6 |
| A quarter of 256 pause at once | 1.87 s | | 1 |

A cluster of two with no indexer can miss the 3 s: the junior member waits a second longer.

## Each damper, and what happens without it

Each was taken out in turn, and the same tests run again.

| Damper | Without it |
|---|---|
| A process's own stalls add three times their length to its patience, halving every 3 s | 6 needless swaps among 8 starved processes, in the first run |
| Nobody is evicted for being cut off from the bucket until we have reached it for 3 s | 8 needless swaps among 6 processes after an outage that ends unevenly |
| An eviction needs a roster read of ours that was sent well after the peer's trouble began | A swap sent into an outage lands as it ends: 2 needless swaps |
| Each suspect widens the watch by four | A quarter of 256 takes 4.82 s, and a lone survivor of 16 more than 10 s |

Silence counts against nobody while we are stalled or cut off ourselves. If a witness does reach
the suspect, nobody is evicted, since that would not mend the link; requests routed over that one
link then fail until it heals. That is a known gap.

An evicted process rejoins after 250 ms, doubling with each short stay up to 4 s. If no member
answers its pings it waits 1.5 s, then 6 s, then 24 s each time, less a share of its own of up to 40%. If only newcomers
answer, they are trying the same from its side of a split, so it starts its wait again and leaves the attempt to them. The later joiner waits a second longer before evicting alone,
so a process that returns into a split usually loses to those already there.

These are the swaps in two minutes of a split of five, where the test allows 40, and the time to reunite, where it allows 6 s.
They come from raising the seeds of `the_two_sides_of_a_split_do_not_churn_and_reunite`.

| Rule | Swaps | Reunion |
|---|---|---|
| The wait only doubles | over 40 in 39 of 300 seeds | |
| It grows fourfold | at most 43; over 40 in 2 of 600 | at most 4.7 s |
| Nobody follows a newcomer, and the waits differ | at most 29 of about 800 | over 6 s in one |
| **Also, returns that nobody heard do not lengthen the wait of one that is heard** | at most 35 of 1,200, usually 14 to 20 | at most 2.3 s |

Under the second rule the three losers came back together each time, for six swaps. While the winners evicted them one by
one, the last could unseat the winners, and the backing off began again from the other side. That can still happen, when all three
waits end within half a second.

## Combining changes

One swap for each join is too slow, and every loser's swap is a wasted request. A fixed coordinator
(say the oldest member) is dead just when it is needed, after a full restart. So the roster names
its *scribe*, the process that wrote it: that one was alive and could reach the bucket a moment ago.
A joiner, or anyone who has just lost a swap, hands its changes to the scribe, and swaps for itself
if that fails, thereby becoming the scribe. Evictions try their own swap first, since they are urgent.

| Start | Until all agree | Swaps |
|---|---|---|
| 64 at once, each swapping for itself | 9.31 s | 64 |
| **64 at once, through the scribe** | 2.79 to 3.18 s | 9 to 13 |
| 64 over 5 s | 5.17 to 5.54 s | 21 to 26 |
| 256 over 2 s | 4.20 s | 16 |
| 64 restarted over 0.5 s, all their predecessors still listed | 2.07 s | |

The fresh starts include the 1-2 s listing that proves the bucket holds no heads. The simulated
bucket does not slow down under contention for one key, as some real stores do, so the first row
flatters the option that lost.

What a process wants is derived afresh from each roster it sees. A swap of unknown outcome therefore
needs no settling, and an eviction that is no longer deserved is simply not asked for again.
