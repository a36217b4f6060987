# The headline with sponsors and the sieve

## The problem
`e61725e3` was safe, and could not carry the reference load. Every query waited for the bucket, every search scored every matching row, and late owners set followers reading the bucket.
[Sponsors](sponsors.md), [the sieve](sieve.md), [joint questions](late-owners.md) and [priorities on the network threads](overload.md) each remove one cause. Their pages give each gain by itself. This one has their sum.

## The runs
`freshet bench headline --seconds 15`, with each build's default settings. Builds took turns on a 32-core virtual machine that ran nothing else, and had only AVX2.
"Waits" is the seconds for which its processors waited for the host's. Times are in milliseconds. No answer was wrong, and recall was at least 0.998.

| Build | Answered a second | p50 | p99 | Write p50 | Cores: nodes; indexers | Waits |
|---|--:|--:|--:|--:|--:|--:|
| `e61725e3` | 17,264 | 1,982 | missed | missed | 21.8; 3.9 | 28 |
| | 17,225 | 2,327 | missed | missed | 19.9; 5.1 | 27 |
| | 17,189 | 2,589 | missed | missed | 19.7; 5.5 | 66 |
| `d22e23f7`: sponsors, joint questions and the first sieve | all | 164 | 4,129 | 4,981 | 23.0; 2.6 | 23 |
| | all but 398 in all | 207 | 7,406 | 5,112 | 21.5; 3.0 | 49 |
| | all | 48 | 3,244 | 1,802 | 22.3; 3.4 | 2 |
| `e61725e3`, on a second machine | 16,639 | 2,523 | missed | missed | 18.6; 4.4 | 176 |
| | 16,922 | 2,490 | missed | missed | 17.3; 5.1 | 151 |
| | 17,484 | 2,097 | missed | missed | 20.2; 5.3 | 34 |
| `2b28a949`: also priorities, searching beside the proof, and an unrolled AVX2 kernel | all | 7.1 | 811 | 467 | 21.9; 1.6 | 5 |
| | all | 184 | 2,359 | 3,441 | 23.0; 1.9 | 35 |
| | all | 4.0 | 68 | 467 | 21.4; 1.5 | 10 |

`e61725e3` answered only 190-440 of the hot namespace's 2,700 queries a second, which are the dearest. So its cores are for less work. The first six runs were also being profiled for four seconds.

At a quarter of the load, `2b28a949` gave:

| | p50 | p99 | CPU a query |
|---|--:|--:|--:|
| Sponsors | 1.54; 1.49; 1.42 | 5.06; 4.48; 3.87 | 0.914; 0.841; 0.854 |
| `--lease 1s` | 0.98; 1.09; 1.04 | 3.58; 4.61; 4.48 | 0.644; 0.720; 0.696 |

Last, `f84d5dc1` took turns with the first version on a third machine. It adds the rewritten AVX2 kernels and a row's standing. The first version has a lease, and stops searches early.

| Build | p50 | p99 | Write p50 | Nodes' cores | Lowest recall | Waits |
|---|--:|--:|--:|--:|--:|--:|
| `db8f05e` | 2.1; 1.1; 1.2 | 25; 6.1; 8.1 | 195; 190; 186 | 13.5; 12.3; 13.0 | 0.952 | 64; 5; 3 |
| `f84d5dc1` | 81; 59; 65 | 4,653; 1,950; 795 | 4,129; 1,671; 557 | 22.0; 23.5; 21.1 | 0.998 | 8; 26; 66 |
| The same at 10,000 queries a second | 1.6; 2.0; 1.5 | 14; 21; 6.4 | 422 in each | 11.5; 12.0; 11.8 | 0.997 | |

Every query was answered. In the first run of `f84d5dc1`, 1,513 writes were never sent. Its latencies are worse than those of `2b28a949` on the same cores. The two never ran on one machine, so we do not know whether that is a regression.

## Wrong guesses
- **That faster kernels would show here.** Alone, with AVX2 forced, the mix of searches took a third of its old time. Yet a query still takes 1.04-1.18 ms of the nodes' CPU, at half the rate too. No profile of that build was taken.
- **That the measuring machine had AVX-512,** as the one on which the sieve was tuned has. In the profile of `d22e23f7`, the AVX2 kernels for codes took 19% of the nodes' time and that for signs 11%. They were rewritten only then.
- **That a roll call is nearly free.** At 1,250 queries a second on a node, few queries share one, and it costs 0.12-0.27 ms of CPU a query.

## What is left
That profile also had the rest of the vector search at 17%, Linux at 15%, filters and rows at 7%, the allocator at 5% and the server at 4%. Audits of recall took 0.7 cores.
The machine is full, so the p99 is that of a queue, and the load generator itself was 34-434 ms late at its p99. Fewer cores must come first.

## Was it a regression?
`2b28a949` and `49a829ce`, which came just after `f84d5dc1`, later took turns on one machine, at 15,000 queries a second for 20 s.

| Build | p50 | p99 | CPU a query | Waits |
|---|--:|--:|--:|--:|
| `2b28a949` | 2.8; 1.7; 1.6 | 154; 15; 9.3 | 1.18; 1.03; 1.06 | 10; 2; 11 |
| `49a829ce` | 4.8; 19; 1.8 | 101; 901; 14 | 1.13; 1.15; 1.07 | 114; 241; 1 |

They take the same CPU, and the later build's two bad runs are those in which the host took processors away. So no regression shows.
In both, sifting and scoring were 21% of the nodes' time. Kernels that were three times faster in a loop had gained nothing here. [The vector stage](vector-stage.md) goes on from that.
