# Checking the promises from outside

[The list of promises](../testing/promises.md) is checked by a program whose author did not write Freshet. It is not part of this repository, and shares no code with it.
It starts four nodes, two indexers and the emulator at 100-200 ms as processes on one machine, each node and indexer in a network namespace of its own. Clients record every request
before they send it, while 36 kinds of fault are dealt: kills, stops, pauses, partitions, lossy links, outages of the bucket, and empty, old or damaged cache disks.
It then searches the bucket and the cache disks for deleted rows, kills and wipes everything, reads it all back, and runs `freshet verify`. From the record alone it judges 61 promises.

| Profile | Settings |
|---|---|
| `tight` | Tiny caches, and `--grace 2s --purge-within 20s --idle-release 3s --backlog-limit 512KiB` |
| `default` | The default settings, with purges on request and a surge of keyed writes |
| `lease0`, `tight-lease0` | The same with `--lease 0`, stopped clocks, and jumps in the time of day |
| `storm` | Two faults at all times, on crowded nodes |
| `long` | Partitions and outages of 20 to 70 s |
| `keys` | Only the surge of keyed writes, across orderly restarts |
| `starved` | As `tight`, with little memory, no grace and a narrow link to the bucket |

Since `2dae3d4` the default lease is 0, so `tight`, `default` and `starved` now stop clocks too unless they are given `--lease 1s`. `tight` differs from `tight-lease0` only in not naming its lease.

A seed fixes the order of the faults, but not their timing. The check does not try TLS, damaged buckets, proxies, upgrades, imports, real SDKs, overload or large namespaces.

## The runs

Every run is listed, whatever its result. *Answers* are queries that got a 200, 400 or 404, and *accepted* are other requests that got a 200. *Refused* requests got a 429 or a 503,
and *lost* ones no reply or no connection: many clients give up after a second or two. The counts leave out the surge of keyed writes.
The *first* version of the check expects the protocol of `2dae3d4`, the *second* the corrected rules for resends, and the *third* [all of the corrections](#how-the-check-was-changed).
The third was lost, and the *fourth* was [rebuilt from its description](#the-fourth-version).

| Commit | Check | Profile | Seed | Faults | Answers | Accepted | Refused | Lost | Promises held | Untried | Broken (times) |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| `2dae3d4` | first | tight | 584655 | 52 | 94,954 | 33,815 | 9,376 | 13,778 | 55 | B14, W7, D2 | B6 (2), B7 (41), L10 (567) |
| `2dae3d4` | first | tight-lease0 | 182231 | 57 | 84,240 | 28,246 | 5,190 | 13,728 | 57 | W7, D2 | B7 (37), L10 (257) |
| `2dae3d4` | second | default --seconds 60 --lease 1s --faults kill,pause,lossy | 419835 | 10 | 15,214 | 5,668 | 274 | 1,470 | 46 | B1, B11, B14, W7, L7, L8, L9, L10, L11, D1, D3, D4 | B5 (12), B7 (8), N6 (3) |
| `2dae3d4` | second | default --seconds 30 --faults stop | 116084 | 3 | 12,566 | 5,737 | 91 | 466 | 47 | B1, B10, B11, B14, W7, L9, L10, L11, D1, D3, D4 | B5 (10), B7 (8), N6 (2) |
| `2dae3d4` | second | keys --seconds 5 --pace 0.25 --faults stop | 411026 | 1 | 0 | 5 | 0 | 0 | 9 | B3, B4, B5, B6, B7, B8, B9, B10, B11, B12, B13, B14, W1, W3, W4, W6, W8, Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, N1, N2, N3, N4, N5, N6, N11, F1, L3, L4, L6, L7, L9, L10, L11, D1, D2, D3, D4, T1 | B1 (169) |
| `39865d3` | third | tight | 418563 | 55 | 81,125 | 27,564 | 8,293 | 12,251 | 58 | W7, D2 | W4 (2) |
| `39865d3` | third | tight --lease 1s | 964479 | 51 | 80,265 | 26,919 | 8,146 | 13,450 | 57 | B14, W7, D2 | W4 (1) |
| `39865d3` | third | storm | 586320 | 102 | 77,034 | 24,802 | 4,577 | 20,227 | 52 | B11, B14, W7, L9, L10, L11, D2 | W4 (6), L7 (80) |
| `39865d3` | third | long | 313603 | 9 | 54,004 | 17,665 | 112,910 | 14,508 | 54 | B11, B14, W7, L7, L9, D2 | L10 (385) |
| `39865d3` | third | default | 101082 | 50 | 84,779 | 30,315 | 8,030 | 14,258 | 57 | D1, D3, D4 | D2 (6) |
| `5631edd` | third | tight-lease0 | 377185 | 52 | 80,863 | 27,418 | 7,600 | 13,583 | 59 | W7, D2 | none |
| `5631edd` | third | keys | 326087 | 6 | 0 | 4 | 0 | 0 | 11 | B3, B4, B5, B6, B7, B8, B9, B10, B11, B12, B13, B14, W1, W3, W4, W6, W8, Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, N1, N2, N3, N4, N5, N6, N11, F1, L4, L6, L7, L9, L10, L11, D1, D2, D3, D4, T1 | none |
| `5631edd` | third | starved | 222850 | 51 | 73,298 | 25,148 | 8,469 | 20,595 | 59 | W7, D2 | none. **The run did not finish.** |
| `5631edd` | third | default --seconds 60 | 466760 | 17 | 16,722 | 7,171 | 690 | 1,549 | 50 | B1, B11, W7, L7, L8, L9, L10, L11, D1, D3, D4 | none |
| `c60db15` | third | long --faults restarts_in_outage --seconds 40 --pace 0.5 | 289204 | 1 | 3,033 | 1,713 | 13,392 | 484 | 53 | B9, B11, B14, W7, L7, L9, L11, D2 | none |
| `cd8e6d5` | third | default --seconds 200 | 240470 | 21 | 37,187 | 13,810 | 2,955 | 8,401 | 56 | W7, L10, D1, D3, D4 | none |
| `cd8e6d5` | third | long | 962187 | 9 | 59,234 | 18,322 | 54,732 | 15,067 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `cd8e6d5` | third | storm | 895490 | 99 | 71,883 | 23,443 | 5,109 | 20,556 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `cd8e6d5` | third | tight | 893878 | 55 | 80,156 | 27,551 | 9,612 | 12,299 | 59 | W7, D2 | none |
| `cd8e6d5` | third | tight --lease 1s | 949832 | 55 | 81,301 | 28,630 | 8,401 | 11,873 | 58 | B14, W7, D2 | none |
| `cd8e6d5` | third | tight-lease0 | 587517 | 53 | 80,539 | 28,262 | 8,208 | 13,114 | 59 | W7, D2 | none |
| `2ccaaba` | first | default | 123433 | 51 | 77,082 | 24,547 | 9,728 | 14,383 | 50 | B14, D1, D3, D4 | B6 (3), W4 (5), L2 (217), L3 (217), L7 (237), L10 (83), D2 (2) |
| `2ccaaba` | fourth | tight | 290898 | 54 | 84,531 | 28,109 | 10,226 | 16,162 | 59 | W7, D2 | none |
| `2ccaaba` | first | tight | 803167 | 54 | 78,501 | 24,794 | 8,571 | 13,078 | 54 | B14, W7, D2 | W4 (6), L2 (46), L3 (46), L7 (38) |
| `2ccaaba` | fourth | storm --lease 1s | 64961 | 106 | 80,356 | 27,048 | 5,097 | 18,246 | 53 | B11, B14, W7, L9, L10, L11, D2 | B6 (1) |
| `2ccaaba` | fourth | starved | 404908 | 47 | 72,329 | 25,383 | 9,037 | 21,960 | 58 | W7, D2 | L7 (1) |
| `2ccaaba` | fourth | keys | 464646 | 7 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `2ccaaba` | fourth | keys --lease 1s | 278703 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `2ccaaba` | fourth | long --lease 1s | 84592 | 9 | 64,863 | 22,414 | 85,170 | 11,836 | 54 | B11, B14, W7, L7, L9, D2 | W4 (10) |
| `707c8d5` | fourth | storm | 322174 | 91 | 71,808 | 18,334 | 5,341 | 17,822 | 53 | B11, B14, W7, L9, L10, L11, D2 | L7 (97) |
| `707c8d5` | fourth | default | 741268 | 50 | 72,897 | 20,052 | 8,703 | 12,266 | 58 | D1, D3, D4 | none |
| `6b21140` | fourth | starved --lease 1s | 346424 | 49 | 66,324 | 17,128 | 7,334 | 17,392 | 58 | B14, W7, D2 | none |
| `1c6e50c` | fourth | long --seconds 380 | 303936 | 8 | 51,146 | 13,439 | 81,109 | 12,269 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `1c6e50c` | fourth | tight --lease 1s --seconds 240 | 516431 | 28 | 45,317 | 12,985 | 6,172 | 6,594 | 57 | B14, W7, L11, D2 | none |
| `1c6e50c` | fourth | tight-lease0 --seconds 150 | 807144 | 26 | 26,409 | 7,040 | 6,527 | 5,206 | 56 | B14, W7, L7, L11, D2 | none |
| `2dae3d4` | fourth | default --seconds 30 --lease 1s --faults stop | 31098 | 3 | 13,026 | 5,798 | 88 | 498 | 31 | B1, B10, B11, B14, W7, L9, L10, L11, D1, D3, D4 | B3 (7), B5 (10), B7 (8), W2 (6), W4 (9), Q1 (157), Q2 (79), Q3 (104), Q4 (12), Q5 (44), Q6 (38), Q7 (15), Q8 (31), Q9 (39), Q10 (37), Q11 (126), Q12 (54), N6 (2), F1 (1) |
| `f0e6a48` | fourth | keys | 944529 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `f0e6a48` | fourth | storm | 5366 | 99 | 77,556 | 20,030 | 4,640 | 19,082 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | storm --lease 1s | 938754 | 102 | 68,970 | 17,661 | 3,411 | 19,541 | 53 | B11, B14, W7, L9, L10, L11, D2 | W4 (5) |
| `f0e6a48` | fourth | tight --seconds 30 | 816053 | 5 | 8,059 | 2,394 | 211 | 705 | 52 | B11, B14, W7, L7, L8, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | tight --lease 1s --seconds 30 | 988420 | 4 | 7,559 | 2,199 | 109 | 1,077 | 51 | B1, B11, B14, W7, L7, L8, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | default --seconds 30 | 180901 | 4 | 8,094 | 2,812 | 110 | 585 | 50 | B1, B11, B14, W7, L7, L9, L10, L11, D1, D3, D4 | none |
| `f0e6a48` | fourth | tight-lease0 --seconds 30 | 286110 | 3 | 11,852 | 3,706 | 280 | 734 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | storm --seconds 30 | 762362 | 16 | 8,102 | 1,885 | 810 | 2,377 | 52 | B1, B11, B14, W7, L7, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | long --seconds 30 | 738395 | 1 | 9,241 | 2,412 | 368 | 2,110 | 52 | B1, B11, B14, W7, L7, L8, L9, L10, D2 | none |
| `f0e6a48` | fourth | tight, killed after 25 s | 451273 | 2 | 3,338 | 739 | 26 | 363 | 42 | B2, B11, B14, W7, Q13, F1, L5, L7, L8, L9, L10, L11, D1, D2, D3, D4, T1, T2 | L4 (5). **The run did not finish.** |
| `f0e6a48` | fourth | starved --seconds 240, with no faults | 815467 | 20 | 48,940 | 14,591 | 777 | 2,718 | 50 | B1, B10, B11, B14, W7, L7, L8, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | starved --seconds 240 --faults stop | 634340 | 17 | 47,191 | 14,159 | 998 | 8,513 | 52 | B1, B10, B11, B14, W7, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | starved --seconds 240 --faults stop, with 30 s of grace | 825567 | 19 | 47,537 | 14,293 | 1,013 | 6,935 | 52 | B1, B10, B11, B14, W7, L9, L10, L11, D2 | none |
| `f0e6a48` | fourth | starved | 463927 | 52 | 64,643 | 16,490 | 9,076 | 20,049 | 58 | W7, D2 | W4 (5) |
| `f0e6a48` | fourth | keys --lease 1s | 528677 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `f0e6a48` | fourth | long --lease 1s | 974932 | 9 | 55,528 | 14,041 | 78,492 | 13,515 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `f0e6a48` | fourth | starved --lease 1s | 414366 | 52 | 66,050 | 16,906 | 14,386 | 16,477 | 57 | B14, W7, D2 | B6 (1) |
| `69a4e38` | fourth | tight | 493653 | 62 | 72,215 | 18,891 | 10,243 | 13,625 | 59 | W7, D2 | none |
| `69a4e38` | fourth | tight --lease 1s | 318429 | 55 | 73,613 | 19,757 | 11,292 | 12,241 | 58 | B14, W7, D2 | none |
| `69a4e38` | fourth | default | 213728 | 54 | 77,682 | 20,490 | 8,662 | 13,799 | 58 | D1, D3, D4 | none |
| `69a4e38` | fourth | tight-lease0 | 903727 | 52 | 72,153 | 18,896 | 9,494 | 13,396 | 57 | W7, D2 | B6 (1), L7 (23) |
| `69a4e38` | fourth | storm | 448530 | 111 | 68,259 | 16,656 | 4,028 | 21,141 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `69a4e38` | fourth | long | 799125 | 9 | 53,185 | 13,925 | 99,548 | 12,983 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `69a4e38` | first | tight | 898575 | 48 | 70,171 | 17,003 | 7,954 | 14,824 | 54 | B14, W7, D2 | W4 (5), L2 (69), L3 (69), L7 (22) |
| `69a4e38` | fourth | storm | 326505 | 90 | 65,562 | 16,244 | 4,946 | 20,259 | 53 | B11, B14, W7, L9, L10, L11, D2 | L7 (4) |
| `69a4e38` | fourth | long --lease 1s | 791777 | 9 | 57,536 | 14,846 | 56,480 | 13,588 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `69a4e38` | fourth | starved --lease 1s | 718003 | 49 | 66,742 | 17,908 | 6,639 | 17,338 | 58 | B14, W7, D2 | none |
| `69a4e38` | first | default | 649094 | 50 | 69,517 | 17,615 | 11,071 | 13,947 | 54 | B14, D1, D3, D4 | W4 (4), L2 (93), L3 (93) |
| `69a4e38` | fourth | storm --lease 1s | 5944 | 104 | 72,944 | 18,666 | 3,100 | 17,596 | 53 | B11, B14, W7, L9, L10, L11, D2 | B6 (2) |
| `69a4e38` | fourth | starved | 952486 | 46 | 62,669 | 15,981 | 9,301 | 18,854 | 57 | W7, D2 | B6 (1), L7 (2) |
| `69a4e38` | fourth | keys | 940172 | 6 | 0 | 3 | 0 | 0 | 12 | 49 others | none |
| `f357e41` | fourth | keys --lease 1s | 458528 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `f357e41` | fourth | tight | 891530 | 53 | 71,703 | 19,048 | 8,243 | 12,846 | 59 | W7, D2 | none |
| `f357e41` | fourth | long | 581352 | 9 | 57,651 | 14,830 | 97,301 | 14,732 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `f357e41` | fourth | tight --lease 1s | 87821 | 52 | 77,934 | 20,912 | 7,898 | 12,660 | 57 | B14, W7, D2 | B6 (1) |
| `f357e41` | fourth | default | 715145 | 58 | 73,630 | 19,583 | 9,374 | 13,831 | 58 | D1, D3, D4 | none |
| `f357e41` | fourth | tight-lease0 | 166946 | 49 | 73,803 | 19,551 | 9,054 | 13,782 | 59 | W7, D2 | none |
| `d73ec1e` | fourth | tight --pace 0.5 | 204239 | 48 | 42,023 | 16,438 | 8,191 | 8,363 | 59 | W7, D2 | none |
| `d73ec1e` | fourth | storm --lease 1s --pace 0.5 | 523982 | 99 | 42,284 | 16,247 | 2,494 | 10,923 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `d73ec1e` | fourth | storm --pace 0.5 | 933877 | 103 | 39,716 | 14,650 | 4,060 | 12,490 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `d73ec1e` | fourth | long --pace 0.5 | 415886 | 10 | 33,929 | 12,955 | 46,638 | 11,245 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `d73ec1e` | fourth | tight --lease 1s --pace 0.5 | 250224 | 49 | 44,115 | 17,681 | 6,306 | 7,394 | 58 | B14, W7, D2 | none |
| `3ac7efde` | fourth | default | 44653 | 49 | 73,285 | 20,574 | 7,501 | 12,216 | 58 | D1, D3, D4 | none |
| `3ac7efde` | fourth | storm | 197066 | 92 | 68,473 | 17,615 | 3,487 | 15,725 | 53 | B11, B14, W7, L9, L10, L11, D2 | B6 (1) |
| `3ac7efde` | fourth | starved | 900582 | 47 | 61,153 | 16,313 | 7,372 | 19,385 | 57 | W7, D2 | L7 (1), L10 (14) |
| `3ac7efde` | fourth | keys | 770432 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `3ac7efde` | first | tight | 936584 | 55 | 71,817 | 17,361 | 6,475 | 12,654 | 55 | B14, W7, D2 | W4 (6), L2 (69), L3 (69) |
| `c0564387` | fourth | tight | 740332 | 52 | 70,856 | 19,236 | 8,615 | 13,425 | 59 | W7, D2 | none |
| `c0564387` | fourth | tight --lease 1s | 285230 | 53 | 72,071 | 19,483 | 8,376 | 13,612 | 58 | B14, W7, D2 | none |
| `c0564387` | fourth | default | 811515 | 50 | 74,582 | 21,007 | 7,321 | 11,696 | 58 | D1, D3, D4 | none |
| `c0564387` | fourth | tight-lease0 | 442842 | 50 | 72,880 | 19,830 | 7,723 | 13,060 | 59 | W7, D2 | none |
| `c0564387` | fourth | storm | 996723 | 90 | 72,928 | 19,144 | 3,746 | 17,873 | 53 | B11, B14, W7, L9, L10, L11, D2 | B6 (1) |
| `c0564387` | fourth | long | 415883 | 9 | 58,305 | 15,515 | 48,345 | 12,495 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `c0564387` | fourth | starved | 311096 | 48 | 65,485 | 17,121 | 8,529 | 19,669 | 57 | W7, D2 | W4 (5), L7 (1) |
| `c0564387` | fourth | keys | 231581 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `9fc89dfd` | fourth | tight | 69462 | 47 | 73,858 | 19,757 | 8,416 | 12,465 | 59 | W7, D2 | none |
| `9fc89dfd` | fourth | tight --lease 1s | 98451 | 52 | 73,256 | 19,453 | 12,134 | 13,305 | 58 | B14, W7, D2 | none |
| `9fc89dfd` | fourth | default | 743592 | 46 | 75,408 | 20,585 | 8,881 | 12,405 | 58 | D1, D3, D4 | none |
| `9fc89dfd` | fourth | tight-lease0 | 83443 | 49 | 72,185 | 19,047 | 8,878 | 13,406 | 59 | W7, D2 | none |
| `9fc89dfd` | fourth | storm | 894788 | 93 | 69,973 | 17,659 | 4,372 | 18,057 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `9fc89dfd` | fourth | long | 256832 | 9 | 61,647 | 16,404 | 63,419 | 12,234 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `9fc89dfd` | fourth | starved | 872642 | 47 | 64,818 | 16,922 | 9,709 | 20,134 | 59 | W7, D2 | none |
| `9fc89dfd` | fourth | long --lease 1s | 735522 | 9 | 57,708 | 14,766 | 80,675 | 15,641 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `9fc89dfd` | fourth | storm --lease 1s | 578478 | 96 | 72,910 | 18,482 | 3,003 | 16,973 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `9fc89dfd` | fourth | keys | 736280 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `9fc89dfd` | fourth | starved --lease 1s | 259477 | 48 | 66,240 | 17,277 | 9,373 | 18,272 | 56 | B14, W7, D2 | B6 (1), L7 (2) |
| `9fc89dfd` | fourth | tight | 49308 | 53 | 72,391 | 19,333 | 8,490 | 14,038 | 59 | W7, D2 | none |
| `9fc89dfd` | fourth | keys --lease 1s | 363206 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `9fc89dfd` | fourth | default --lease 1s | 446110 | 50 | 76,004 | 21,303 | 7,599 | 11,046 | 57 | B14, D1, D3, D4 | none |
| `9fc89dfd` | fourth | storm | 195205 | 93 | 70,023 | 17,164 | 3,840 | 18,056 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `9fc89dfd` | fourth | long | 873209 | 9 | 59,825 | 15,293 | 71,133 | 14,935 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `9fc89dfd` | fourth | tight --lease 1s | 598233 | 50 | 74,078 | 19,921 | 8,090 | 12,023 | 57 | B14, W7, D2 | B6 (1) |
| `9fc89dfd` | fourth | default | 737856 | 49 | 72,268 | 19,444 | 7,990 | 14,013 | 57 | W7, D1, D3, D4 | none |
| `9fc89dfd` | fourth | tight-lease0 | 949115 | 49 | 75,408 | 20,035 | 8,300 | 13,491 | 59 | W7, D2 | none |
| `9fc89dfd` | fourth | starved | 439758 | 46 | 64,722 | 16,763 | 9,527 | 19,391 | 58 | W7, D2 | L7 (1) |
| `9fc89dfd` | fourth | storm | 441653 | 89 | 69,577 | 17,500 | 4,491 | 17,807 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `3f29ff84` | fourth | starved --pace 0.5 | 74153 | 49 | 38,254 | 14,241 | 8,248 | 10,676 | 59 | W7, D2 | none |
| `3f29ff84` | fourth | storm --pace 0.5 | 465137 | 101 | 40,055 | 14,889 | 3,690 | 12,403 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `3f29ff84` | fourth | starved --lease 1s --pace 0.5 | 93436 | 49 | 39,755 | 15,140 | 5,984 | 10,324 | 58 | B14, W7, D2 | none |
| `06923ad2` | fourth | starved --pace 0.5 | 275879 | 46 | 38,106 | 14,334 | 7,981 | 11,477 | 58 | W7, D2 | B6 (1) |
| `06923ad2` | fourth | long --pace 0.5 --seconds 240 | 818054 | 5 | 15,633 | 6,177 | 62,614 | 4,985 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `06923ad2` | fourth | tight --pace 0.5 --seconds 300 | 433855 | 41 | 33,679 | 12,932 | 2,758 | 5,633 | 57 | W7, L10, L11, D2 | none |
| `59237c1a` | fourth | starved | 206385 | 51 | 64,906 | 16,952 | 8,803 | 19,531 | 59 | W7, D2 | none |
| `59237c1a` | fourth | starved --lease 1s | 841472 | 58 | 67,727 | 18,078 | 9,067 | 18,061 | 58 | B14, W7, D2 | none |
| `59237c1a` | fourth | tight | 232682 | 49 | 77,785 | 21,431 | 8,999 | 12,972 | 59 | W7, D2 | none |
| `59237c1a` | fourth | storm | 963299 | 90 | 65,247 | 16,338 | 4,530 | 20,547 | 53 | B11, B14, W7, L9, L10, L11, D2 | W4 (5) |
| `59237c1a` | fourth | keys | 702144 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `59237c1a` | fourth | long --lease 1s | 535194 | 9 | 62,815 | 16,940 | 56,239 | 12,156 | 54 | B11, B14, W7, L7, L9, D2 | B6 (1) |
| `59237c1a` | fourth | tight-lease0 | 69035 | 50 | 80,441 | 21,408 | 8,454 | 13,686 | 59 | W7, D2 | none |
| `59237c1a` | fourth | default | 414135 | 49 | 72,920 | 20,411 | 9,308 | 11,935 | 56 | W7, L7, D1, D3, D4 | none |
| `59237c1a` | fourth | storm --lease 1s | 970739 | 86 | 71,190 | 18,890 | 3,971 | 16,077 | 53 | B11, B14, W7, L9, L10, L11, D2 | B6 (1) |
| `59237c1a` | fourth | long | 308174 | 9 | 55,161 | 14,044 | 65,222 | 15,890 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `d792df98` | fourth | tight | 805968 | 52 | 72,921 | 18,980 | 9,237 | 13,342 | 59 | W7, D2 | none |
| `d792df98` | fourth | starved | 271269 | 50 | 65,407 | 17,040 | 9,748 | 19,359 | 59 | W7, D2 | none |
| `d792df98` | fourth | storm | 471688 | 105 | 70,494 | 17,408 | 5,271 | 19,679 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `ae91e24a` | fourth | tight --lease 1s | 501327 | 54 | 73,741 | 19,565 | 9,152 | 13,389 | 58 | B14, W7, D2 | none |
| `ae91e24a` | fourth | keys --lease 1s | 538325 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `ae91e24a` | fourth | keys | 696017 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `ae91e24a` | fourth | default | 3465 | 50 | 72,237 | 19,905 | 10,530 | 12,129 | 58 | D1, D3, D4 | none |
| `ae91e24a` | fourth | storm --lease 0 | 517758 | 80 | 67,412 | 16,766 | 4,909 | 19,538 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `ae91e24a` | fourth | long --lease 0 | 176636 | 9 | 56,336 | 14,171 | 84,540 | 16,554 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `ae91e24a` | fourth | starved --lease 1s | 647244 | 53 | 70,836 | 19,330 | 9,641 | 16,600 | 57 | B14, W7, D2 | B6 (1) |
| `ae91e24a` | fourth | tight | 581741 | 49 | 69,899 | 18,422 | 9,573 | 13,271 | 59 | W7, D2 | none |
| `ae91e24a` | fourth | storm --lease 1s | 902052 | 93 | 71,666 | 18,417 | 3,078 | 17,422 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `ae91e24a` | fourth | starved | 165985 | 43 | 61,007 | 15,995 | 8,033 | 21,716 | 59 | W7, D2 | none |
| `70ebca48` | fourth | tight | 100159 | 53 | 73,391 | 19,393 | 8,228 | 11,791 | 59 | W7, D2 | none |
| `70ebca48` | fourth | tight --lease 1s | 379454 | 55 | 71,928 | 19,016 | 7,141 | 13,287 | 57 | B14, W7, D2 | B6 (1) |
| `70ebca48` | fourth | default | 87362 | 48 | 71,173 | 19,762 | 8,439 | 13,422 | 56 | B11, L9, D1, D3, D4 | none |
| `70ebca48` | fourth | tight-lease0 | 794562 | 54 | 72,539 | 19,138 | 9,043 | 12,976 | 59 | W7, D2 | none |
| `70ebca48` | fourth | storm | 968141 | 96 | 67,243 | 16,732 | 4,206 | 18,370 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `70ebca48` | fourth | long | 731332 | 9 | 55,085 | 14,186 | 56,120 | 16,223 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `70ebca48` | fourth | keys | 473690 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `70ebca48` | fourth | keys --lease 1s | 730767 | 6 | 0 | 4 | 0 | 0 | 12 | 49 others | none |
| `70ebca48` | fourth | starved | 823841 | 40 | 64,680 | 17,235 | 8,889 | 19,072 | 59 | W7, D2 | none |
| `70ebca48` | fourth | storm --lease 1s | 175055 | 98 | 70,413 | 17,583 | 3,772 | 18,486 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `a5ac34e6` | fourth | tight | 651262 | 48 | 70,037 | 19,086 | 13,013 | 13,190 | 59 | W7, D2 | none |
| `a5ac34e6` | fourth | tight --lease 1s | 688162 | 57 | 74,921 | 19,932 | 8,384 | 13,207 | 58 | B14, W7, D2 | none |
| `a5ac34e6` | fourth | default | 858991 | 52 | 72,450 | 19,798 | 10,231 | 13,672 | 58 | D1, D3, D4 | none |
| `a5ac34e6` | fourth | tight-lease0 | 339715 | 49 | 70,440 | 18,594 | 10,301 | 13,903 | 59 | W7, D2 | none |
| `a5ac34e6` | fourth | storm | 806515 | 88 | 67,991 | 16,882 | 3,838 | 18,597 | 54 | B11, B14, W7, L9, L10, L11, D2 | none |
| `a5ac34e6` | fourth | long | 950832 | 9 | 59,070 | 14,893 | 53,659 | 14,750 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `1063bd29` | fourth | default --sponsors 3 --seconds 240 | 245572 | 19 | 46,272 | 13,431 | 1,143 | 4,873 | 57 | L10, D1, D3, D4 | none |
| `1063bd29` | fetching | storm --sponsors 3 --seconds 180 | 396569 | 32 | 33,190 | 8,214 | 3,447 | 7,364 | 53 | B11, B14, W7, L7, L9, L10, L11, D2 | none |
| `1063bd29` | fourth | tight --sponsors 3 --seconds 300 | 659809 | 27 | 54,207 | 14,544 | 8,008 | 7,952 | 56 | B11, W7, L9, L11, D2 | none |
| `b2ad7e0c` | fetching | default --seconds 150 | 821257 | 12 | 29,630 | 8,425 | 624 | 3,916 | 53 | B11, B14, L9, L10, L11, D1, D3, D4 | none |
| `b2ad7e0c` | fourth | default --lease 1s --seconds 120 | 790180 | 14 | 21,995 | 5,650 | 1,620 | 4,876 | 52 | B11, B14, W7, L7, L9, L10, D1, D3, D4 | none |
| `b2ad7e0c` | fetching | long --sponsors 3 --faults namesake,long_split,long_one_way,detour_fails,restarts_in_outage,kill_all --seconds 200 | 853104 | 8 | 28,817 | 6,757 | 24,561 | 14,127 | 55 | B11, B14, W7, L7, L9, D2 | none |
| `98ac9fbb` | fetching | tight --sponsors 3 | 759030 | 45 | 74,606 | 19,313 | 9,785 | 12,772 | 58 | W7, D2 | W4 (1) |
| `da31a254` | undoing | tight --sponsors 3 | 34034 | 41 | 78,042 | 26,066 | 10,199 | 13,972 | 64 | B14, W7, D2 | none |
| `da31a254` | undoing | default | 834470 | 38 | 74,474 | 22,332 | 9,156 | 11,578 | 64 | D1, D3, D4 | none |
| `da31a254` | fourth | tight --lease 1s | 648599 | 45 | 73,731 | 20,474 | 9,818 | 13,054 | 58 | B14, W7, D2 | none |
| `da31a254` | undoing | storm --sponsors 3 | 151681 | 72 | 77,186 | 24,950 | 6,002 | 17,481 | 60 | B11, B14, W7, L9, L10, L11, D2 | none |
| `da31a254` | undoing | default --sponsors 3 | 24692 | 47 | 86,836 | 29,533 | 10,078 | 13,078 | 64 | D1, D3, D4 | none |
| `424118cf` | undoing | tight --sponsors 3 | 306529 | 40 | 83,468 | 29,876 | 18,564 | 13,763 | 63 | B11, W7, L9, D2 | none |
| `424118cf` | undoing | tight | 187517 | 39 | 62,650 | 18,906 | 18,249 | 12,715 | 63 | B11, W7, L9, D2 | none |
| `424118cf` | undoing | default --lease 1s | 548667 | 41 | 80,164 | 25,874 | 20,669 | 12,900 | 63 | B14, D1, D3, D4 | none |
| `8c58ae58` | undoing | default --sponsors 3 | 463232 | 26 | 51,219 | 22,718 | 7,336 | 7,916 | 64 | D1, D3, D4 | none |
| `8c58ae58` | undoing | detours --sponsors 3 | 205937 | 26 | 59,731 | 26,440 | 1,373 | 3,014 | 59 | B11, B14, W7, L7, L8, L9, L10, D2 | none |
| `8c58ae58` | fourth | keys | 528708 | 5 | 0 | 4 | 0 | 0 | 12 | B3, B4, B5, B6, B7, B8, B9, B10, B11, B12, B13, B14, W1, W3, W4, W6, W8, Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, N1, N2, N3, N4, N5, N6, N11, F1, L4, L6, L9, L10, L11, D1, D2, D3, D4, T1 | none |
| `5a98444e` | undoing | tight --sponsors 3 | 365302 | 31 | 44,785 | 20,103 | 11,985 | 9,153 | 63 | B14, W7, L10, D2 | none |
| `5a98444e` | undoing | tight --sponsors 0 | 212716 | 33 | 45,363 | 17,991 | 6,670 | 7,074 | 61 | B11, W7, L9, L10, L11, D2 | none |
| `5a98444e` | fourth | tight --lease 1s | 108333 | 31 | 43,289 | 16,431 | 8,735 | 6,614 | 58 | B14, W7, D2 | none |
| `5a98444e` | undoing | storm --sponsors 3 | 855694 | 49 | 49,866 | 21,808 | 9,531 | 9,411 | 60 | B11, B14, W7, L9, L10, L11, D2 | none |
| `78d26876` | undoing | long --sponsors 3 | 266181 | 9 | 63,473 | 18,926 | 59,040 | 14,728 | 61 | B11, B14, W7, L7, L9, D2 | none |
| `78d26876` | undoing | starved --sponsors 3 | 28677 | 30 | 58,093 | 16,158 | 13,562 | 25,686 | 63 | W7, L7, L10, D2 | none |
| `78d26876` | undoing | long --sponsors 0 | 487656 | 9 | 52,977 | 14,375 | 109,260 | 12,647 | 61 | B11, B14, W7, L7, L9, D2 | none |
| `78d26876` | undoing | starved --sponsors 0 | 986433 | 29 | 62,430 | 18,075 | 20,334 | 17,888 | 63 | B14, W7, L11, D2 | none |
| `78d26876` | restoring | tight --sponsors 3 --spread --seconds 60 | 802265 | 3 | 24,655 | 10,047 | 2,251 | 1,848 | 64 | B11, B14, W7, L9, L10, L11, D2 | none |
| `78d26876` | restoring | tight --sponsors 3 --spread | 182061 | 31 | 76,457 | 29,243 | 16,852 | 13,901 | 68 | W7, L10, D2 | none |
| `78d26876` | restoring | storm --sponsors 3 --spread | 661583 | 53 | 67,997 | 25,023 | 23,668 | 17,458 | 64 | B11, B14, W7, L9, L10, L11, D2 | none |
| `78d26876` | restoring | default --lease 1s | 756249 | 28 | 73,531 | 24,350 | 15,322 | 11,422 | 67 | B14, D1, D3, D4 | none |
| `78d26876` | restoring | detours --sponsors 0 --spread | 571861 | 25 | 85,668 | 27,984 | 1,637 | 5,048 | 63 | B11, B14, W7, L7, L8, L9, L10, D2 | none |
| `78d26876` | restoring | keys --sponsors 3 | 470327 | 5 | 0 | 4 | 0 | 0 | 12 | 59 others | none |
| `f3a8175f` | restoring | tight --sponsors 0 --spread | 713846 | 36 | 70,758 | 22,947 | 21,713 | 13,386 | 68 | B14, W7, D2 | none |
| `f3a8175f` | restoring | starved --lease 1s | 336949 | 32 | 67,938 | 20,809 | 12,788 | 20,227 | 67 | B14, W7, L11, D2 | none |
| `3a857c92` | restoring | tight --sponsors 3 | 686825 | 46 | 76,206 | 24,975 | 9,746 | 15,785 | 69 | W7, D2 | none |
| `3a857c92` | restoring | default --sponsors 3 | 351324 | 47 | 87,507 | 30,459 | 10,220 | 16,901 | 68 | D1, D3, D4 | none |
| `3a857c92` | restoring | storm --sponsors 0 --spread | 382294 | 64 | 65,508 | 17,549 | 6,162 | 24,021 | 64 | B11, B14, W7, L9, L10, L11, D2 | none |
| `3a857c92` | restoring | long --lease 1s | 485597 | 9 | 57,017 | 15,444 | 81,353 | 16,885 | 65 | B11, B14, W7, L7, L9, D2 | none |
| `3a857c92` | restoring | starved --sponsors 3 | 31245 | 42 | 72,154 | 22,951 | 12,695 | 27,641 | 69 | W7, D2 | none |
| `3a857c92` | restoring | detours --sponsors 3 --spread | 237774 | 26 | 92,248 | 34,933 | 1,423 | 4,788 | 63 | B11, B14, W7, L7, L8, L9, L10, D2 | none |
| `3a857c92` | restoring | keys --sponsors 0 | 300145 | 6 | 0 | 4 | 0 | 0 | 12 | 59 others | none |

<!-- end of runs -->

## Sponsors, deferred changes and `format-5`

The runs from `1063bd29` on are of optimised builds, one at a time beside other work, at a load of 30 to 200. Whoever started them had written none of the product.
They are shorter than the usual 420 s, so no one run has every kind of fault. Seed 659809 is the one on which a prototype of sponsors broke B10, by answering up to 3 s into an outage of the bucket.
All of the check's processes share one kernel and see one another's ids, so the end of a killed one is always known. It does not try other evidence, `freshet fence`, or an owner that alone is frozen together with its sponsors.

The fourth version needed no change, since its clients never offer to fetch an answer. The *fetching* version differs in three ways, and in no limit, rate or fault:

- A client that counts its attempts also sends `Prefer: respond-async` and `X-Stainless-Lang: python`.
- After a 202, each further attempt of that call is a GET of its address, through any node. So is its late resend. A late first attempt's 202 is never fetched.
- L2 allows a 202, but only for a count of 0.

By a mistake in that version, the clients of run 396569 gave a call up at its 202. That run shows only that 253 changes that were never fetched did no harm.

**Run 759030 broke W4 once,** and was not run or judged again. A deletion had been deferred, fetched and applied, and a late fetch came 270 s after its 202. That got a final 503, since an address expires after four minutes.
The API documents that, and the namespace that had been created since was untouched. But the check knows no such reason for a final refusal, and other resends are answered for five minutes.
Three more calls got that answer, which the rule for deadly requests happened to excuse. One was a timely fetch, while the nodes' times of day were each up to 800 s off. So a deferred change can fail by the time of day, which S9 rules out.

### Upgrades

Each of these was run on `1063bd29`, `b2ad7e0c` and `98ac9fbb`, except the last, which was run on the first.

| What was done | Result |
|---|---|
| `2dae3d4` and `e61725e3` each stored vectors, three kinds of text and two branches, and were killed with a tail unindexed. The new build opened that | Every row and setting was the same, and recall was 1.0. Of 126 answers, 36 and 41 changed, all under the `legal` tokenizer, and none changed again with indexing |
| Four nodes and two indexers of `e61725e3` were upgraded one at a time, with three rollbacks and three kills, under upserts, deletes, `ANN`, phrases and BM25 on four namespaces of up to 24,000 rows. Then `format-5` was turned on, and at last everything was killed and wiped | None of 74,384 answers was stale or wrong, and followers gave about half. Recall was 1.0. Every row was there, and `verify` passed. No request was refused, and three lost their connections to kills |
| The same, as to the feature | It was refused beside older members. No node had sponsors before it, and each had three within 2.4 s. The median query then took 4 to 9 ms, where it had taken about 160. An older process exited at its start |
| A new node was started beside two running nodes of `2dae3d4`, under load | They turned to refusing every request. No answer through any of the three lacked an acknowledged write |

## Two keys, undoing and `format-6`

The eight runs of `da31a254` and `424118cf` broke no promise. They are of optimised builds, with the usual 420 s of faults, up to four at a time at a load of 50 to 170. Whoever started them had written none of the product, but for the two fixes below.
`424118cf` has those fixes, and lacks all later commits. The profiles `long`, `starved`, `detours` and `keys` were not run.

The fourth version still fits. A deleted namespace must leave only seals by the same deadline, under either key. The *undoing* version is the fetching one with two changes, and no other limit, rate or fault:

- Six more clients each change a pair of namespaces, and query across them after every write (X3). They make a legal hold, delete its source, and expect a 404 from a query across both (X4).
  They branch it as of an earlier query (N15), undelete it (N17), delete and purge it, expect a 404 from `undelete` (D12), and read the hold (N18). All 365 such stories ended rightly. Each sets a retention, so the default time to undelete is not tried. No doctored record shows that these verdicts can fail.
- A fault that counts a backlog's entries counts each slot once. No run dealt that fault.

No deferred change was refused for its age, which broke W4 before. 19 harmless requests were given up as deadly, each after the failures that the rule asks for.

The check harms no object in the bucket, and so could not find the two bugs that [staged stories](changed-tests.md#since-49a829ce) found meanwhile:
[verify_excuses_old_head](bugs/verify_excuses_old_head.md) and [quiet_owner_forgives_rollback](bugs/quiet_owner_forgives_rollback.md).

### Upgrades to `format-6`

Both builds opened what `2dae3d4`, `e61725e3` and a build from just before `49a829ce` had stored, each killed with a tail unindexed. Every row and setting was the same, and recall held.
Of 126 answers, 36, 41 and none changed, all under the `legal` tokenizer, and none changed again with indexing.

Five clusters were upgraded one process at a time, with the load, rollbacks and kills [of the last time](#upgrades). Clients now also made, read and deleted branches throughout, and under `format-6` made holds and undeleted them.
Each feature was turned on under that load, and the largest namespace's owner was then killed.

| From | To | Features, in order | Answers | Wrong |
|---|---|---|--:|--:|
| `e61725e3` | `da31a254` | `format-6`, `format-5` | 24,891 | 0 |
| `e61725e3` | `424118cf` | `format-5`, `format-6` | 28,640 | 0 |
| `49a829ce`, with sponsors | `da31a254` | `format-6` | 54,932 | 0 |
| `49a829ce`, with `format-5` off | `da31a254` | `format-6`, `format-5` | 28,073 | 0 |
| The same | `424118cf` | `format-5`, `format-6` | 29,274 | 0 |

Followers gave over half of the answers, and recall was at least 0.999. After everything was killed and wiped, every row was there, and `verify` passed. No request was refused, and eleven lost their connections to kills.
`format-6` was refused beside older members, and an older process exited at its start afterwards. The largest namespace had no mirror before the feature, and had some 16 s after it.

## Reads without a claim, and quicker creations

The seven runs of `8c58ae58` and `5a98444e` broke no promise. They are of optimised builds, with the usual 420 s of faults and the check unchanged, all at once at a load of up to 190. Whoever started them had written none of the product.
Only `5a98444e` has reads without a claim and creations in three trips. **Neither has customer-managed keys.** `long` and `starved` were not run.
The check sends nothing for backups, the audit log or `erase`, and its namespaces are not made to spread.

Both builds opened what `2dae3d4`, `e61725e3` and `49a829ce` had stored. Of 126 answers, 36, 41 and none changed, as before.
The first attempt from `e61725e3` to `5a98444e` proved nothing: the older build, while it was loading, answered a write with a 503 for having been paused. A second attempt, on a quieter machine, passed.

Four clusters were upgraded [as before](#upgrades-to-format-6), beside those runs. Vectors now had 768 dimensions for 256, and an attribute with `regex` was queried. Six more namespaces were used so seldom that they could be released, after 3 s.

| From | To | Answers | Wrong | Refused | Lost to kills | Undeleted |
|---|---|--:|--:|--:|--:|---|
| `e61725e3` | `8c58ae58` | 15,111 | 0 | 8 | 8 | **0 of 2** |
| `49a829ce` | `8c58ae58` | 16,378 | 0 | 50 | 10 | 7 of 7 |
| `e61725e3` | `5a98444e` | 34,370 | 0 | 51 | 8 | 14 of 14 |
| `49a829ce` | `5a98444e` | 30,727 | 0 | 5 | 1 | 16 of 16 |

After everything was killed and wiped, every row was there, and `verify` passed. Recall was at least 0.998. Two things were not traced:

- **The first run failed.** Two branches got a 404 from `undelete` about a second after their deletion, 20 and 40 s after `format-6` was turned on. Under its `--purge-within 30s` they had 7.5 s, unless their purge was overdue.
  That is likely, since they held overwritten rows and the machine was starved, and N17 allows it. But nothing recorded shows it.
- Earlier upgrades had no refusal. Many of these came beside orderly stops, which L7 excuses only for want of spare capacity. The load was heavier, but no run of an older build under that load shows that this is the reason.

## Backups, spreading and every profile

From `78d26876` on, the runs are of optimised builds, side by side at a load of 100 to 250, but at a raised priority. Whoever started them had written none of the product.
The *restoring* version is the undoing one with two additions, and no other limit, rate or fault:

- Three more clients each race four `$add`s on one row (W31), and back its namespace up once or twice while writing to it. They delete it, and restore it under that name or another.
  It must be as it was after one write, no earlier than the last that was acknowledged before the backup (BK1). Half have a customer's key, which must come back (CK1, in part).
  A command that fails is run again, and must succeed within 200 s (BK3, in part). No doctored record shows that these verdicts can fail.
- `--spread` gives nodes `--part-limit 1MiB`.

The check still sends nothing for the audit log or `erase`, revokes no key, and kills no backup. [An hour's search for leaks](soak.md) has its own page.

**No promise broke in these 19 runs.** The last seven are one of each profile, on `3a857c92`. Run 713846 counted at least 6,829 tasks sent to holders, so its namespaces did spread.
The `storm` of `3a857c92` gave up 83 harmless requests as deadly, where that of `78d26876`, with sponsors, gave up 16. Each followed the failures that the rule asks for, and the difference was not traced.

### The last upgrades

Every attempt is listed. They have the load and the steps [of the last time](#reads-without-a-claim-and-quicker-creations). A *control* restarts `e61725e3` into itself.

| From | To | CPU | Seed | Answers | Wrong | Refused | Lost to kills | 404s from `undelete` |
|---|---|---|--:|--:|--:|--:|--:|--:|
| Control | | raised priority | 150475 | 17,668 | | 0 | 2 | |
| `e61725e3` | `78d26876` | raised priority | 8915 | 37,498 | 0 | 0 | 1 | 0 |
| `49a829ce` | `78d26876` | raised priority | 518981 | 39,302 | **not judged** | 0 | 2 | 0 |
| `49a829ce` | `78d26876` | raised priority | 640265 | 44,014 | 0 | 0 | 0 | 0 |
| Control | | one core | 335057 | 18,354 | | 0 | 1 | |
| `e61725e3` | `78d26876` | one core | 144066 | 35,570 | 0 | 0 | 0 | **1** |
| `78d26876` | `e076ce0f` | one core | 144438 | 70,318 | 0 | 0 | 2 | **17 of 98** |
| Control | | lowered priority | 33822 | 14,629 | | 8 | 9 | |
| `e61725e3` | `78d26876` | lowered priority | 611606 | 30,638 | 0 | 4 | 9 | 0 |
| `e61725e3` | `3a857c92` | raised priority | 619785 | 27,432 | 0 | 0 | 2 | 0 |
| `49a829ce` | `3a857c92` | raised priority | 41479 | 43,216 | 0 | 0 | 4 | 0 |
| `78d26876` | `3a857c92` | raised priority | 855098 | 65,557 | 0 | 0 | 0 | 0 |

The judge of run 518981 divided by zero, since a row was equal to a query. It now requires a distance of exactly 0 there. The controls fail the judge's test of `59½`, which only the newer tokenizer finds.

**The 404 from `undelete` is N17's exception.** The time to undelete ends once a deleted row is three quarters of `--purge-within` old, which is 22.5 s here. Run 144438 read each head just before its deletion.
Every 404 had such a row of 21.8 s or more, and no 200 had one of over 20.8 s. Indexers lower their own priority, so they starve first. With frozen indexers the 404 came from the same age on,
and with sound ones no row grew much older than half of the deadline. With the default of a day, that age is 18 hours.

**The refusals go with a starved machine, and not with the upgrade.** The control refuses too when its processes must wait for the CPU, and neither does otherwise. That is one pair of runs, with 12 refusals where there had been 114.

`78d26876` and `3a857c92` opened what `2dae3d4`, `e61725e3` and `49a829ce` had stored. Of 126 answers, 36, 41 and none changed, as before. None changed from `78d26876` to `3a857c92`.
The stored bucket `format-6-complete` was written by `78d26876`. It has a sieve, trigrams and the keys of live names, but no refinements, which need 4 MB of vectors, and no customer's key.

[The move from the first format](../docs/operating/upgrading.md#from-older-builds) was followed from a build of `db8f05e` to `78d26876`, with seven namespaces: nine types of attribute, a copy, `f16`, three kinds of id, and two with no rows.
All 25,501 rows were the same, and so were the schemas, but for defaults. `word_v2` was refused until `--schema` overrode it, and the new build refused the old bucket with the documented words.

## What broke since the corrections

No run lost an acknowledged write. The only wrong answers were those of B6, which is open. Up to `cd8e6d5` the machine had as much as five times more work than cores. Later runs had ten cores to themselves, two to four runs at a time, but for the shortened ones of `f0e6a48`.

| Id | What happened |
|---|---|
| W4, at `39865d3` | Amid two faults, keyed writes got a 503 with `x-should-retry: false`, and their resends a 200. The judge took that for the "outcome unknown" that only an SDK's resend may get, but it was the answer for a request that two nodes died with. The judge [now tells them apart](#how-the-check-was-changed), and then finds W4 held in the same records. The table keeps the first verdicts. |
| L7, in `storm` 586320 | Two harmless resends were given up as deadly in a storm, and were still refused when a rolling restart began 7 s later. That was [innocent_resend_refused](bugs/innocent_resend_refused.md). |
| L10, in `long` 313603 | A node was restarted during an outage, and requests for its namespaces waited 2 to 5 s. Load was not the cause. That was [outage_waits_for_a_peer](bugs/outage_waits_for_a_peer.md). Run 289204 repeats the fault on a debug build of its fix, before that was rebased as `3b723f58`. |
| D2, in `default` 101082 | Six purges had not ended after the 240 s that the check waited. A purge now [waits for receipts that hold ids](bugs/purge_leaves_ids.md), and the promise names no time. With a longer wait, in run 466760, they ended and left nothing. |
| Unfinished, in `starved` 222850 | An export failed amid faults, which the check allows. Its output now ends with lines that are not JSON, and those stopped the exporting client, so the reason was not recorded. All other clients finished, and every promise that was tried held. It has not been run again. |
| B6, at `2ccaaba` | A node was cut off from its clients. A client with no header hung up and resent through another, and its first attempt landed seconds later, when the link came back. That is the open bug [plain_resend](bugs/plain_resend.md). |
| L7, in `starved` 404908 | One search was refused during a stop, on nodes that had no capacity to spare. See [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md). |
| W4, in `long --lease 1s` 84592 | Two late resends were given up as deadly, five times each, over a minute after their calls had got a 200. No node had died: some had been evicted in a partition. That was [innocent_resend_refused](bugs/innocent_resend_refused.md) too. |
| L7, in `storm` 322174 | As in 586320, on a build from before that fix. |
| W4, in `storm --lease 1s` 938754 | One late resend of a copy, sent five times, was given up as deadly. Nodes had been killed during its call, but the call had then ended with "outcome unknown", which did not clear its notes as a 200 does. Nothing was applied twice. See [innocent_resend_refused](bugs/innocent_resend_refused.md#attempts-to-break-it). |
| W4, in `starved` 463927 | Another late resend was given up five times, 30 s after its call had got a 200 while a node was paused. That was [witness_misses_acquittal](bugs/witness_misses_acquittal.md). |
| B6, in `starved --lease 1s` 414366 | A write with no header landed after its resend and a later delete. That is the open bug [plain_resend](bugs/plain_resend.md). |
| L4, in `tight` 451273 | The run was killed on purpose, to try a time limit, and writes that were in flight had no answer. |
| B6, in `tight-lease0` 903727 | A client with no header hung up on one node and resent through another. Its first write then showed after its second. That is the open bug [plain_resend](bugs/plain_resend.md). The record shows no node paused then. |
| L7, in the same run | Harmless resends were still refused as deadly when a rolling restart began. That is what is left of [innocent_resend_refused](bugs/innocent_resend_refused.md). |
| L7, in `storm` 326505 | A resend was given up when its owner was killed 8 s after another node, and was still refused when a rolling restart began 10 s later. That is [innocent_resend_refused](bugs/innocent_resend_refused.md) again. |
| B6, in `starved` 952486 and `storm --lease 1s` 5944 | Three writes with no header landed after their resends and later changes: one over a lossy link, and two while clients were cut off from a node. That is [plain_resend](bugs/plain_resend.md). |
| L7, in `starved` 952486 | One search outlasted its snapshot, as in [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md). And a pin with no key got "outcome unknown" while an indexer restarted. The restart was not the cause: the pin had raced the deletion of its namespace. With no fault at all, 22 of 50 such races ended so, and none of 50 with a key. At `d73ec1e` none of either did. |
| B6, in `tight --lease 1s` 87821 | An attempt with no header was sent to a node behind a lossy link, and landed after its resend and a later delete. That is [plain_resend](bugs/plain_resend.md). |
| L10, in `starved` 900582 | In an outage of 10 s, every node began to refuse at once only after about 6 s. No earlier run of `starved` here showed that. By reading, it came with the fix of [narrow_link_ends_lease](bugs/narrow_link_ends_lease.md): silence now counts from the last byte that arrived, and replies under the link's cap may have gone on arriving after the cut. It was [reproduced in the simulation and fixed](bugs/outage_noticed_late.md). |
| L7, in the same run | One search of the large namespace reached its 12 s during a rolling restart, on nodes with no grace period and a full link. It was not traced further. |
| B6, in `storm` 197066 | An attempt with no header landed after its resend and a later delete, once clients had been cut off from a node. That is [plain_resend](bugs/plain_resend.md). |
| B6, in `storm` 996723 | An attempt with no header went to a node that had just been cut off from its clients. It landed after its resend and a later delete, when the link came back 8 s later. That is [plain_resend](bugs/plain_resend.md). |
| W4, in `starved` 311096 | One late resend of a branch, sent five times, was given up as deadly 22 s after its call had got a 200. No node had died while it had the request, and nothing was applied twice. By reading, that is a case which the fix of [witness_misses_acquittal](bugs/witness_misses_acquittal.md#attempts-to-break-it) leaves. |
| L7, in the same run | One search of the large namespace outlasted its snapshot after 11 s, during a stop, on nodes with no grace period and a full link. Six others in that run got the same answer, and 196 a 429. That is [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md). This profile now refuses more of those searches: 196 of 853 got a 429, where 73 of 865 did in run 952486. The higher search effort is the likely reason, but the machine was busier too. |
| B6, in `starved --lease 1s` 259477 and `tight --lease 1s` 598233 | In each, one attempt with no header landed after its resend and a later write: the first had gone to a node that was cut off from its clients, and the second to one behind a lossy link. That is [plain_resend](bugs/plain_resend.md). |
| L7, in `starved --lease 1s` 259477 and `starved` 439758 | Three searches outlasted their snapshots during rolling restarts, as in [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md). Those runs were of a build from before its fix. In the three runs of `starved` since, at half the load, L7 held. |
| B6, in `starved --pace 0.5` 275879 | A delete with no header went twice to a node that was cut off from its clients, and landed after its resend and a later write when the link came back. That is [plain_resend](bugs/plain_resend.md). |
| W4, in `storm` 963299 | One late resend of a copy, sent five times, was given up as deadly a minute after its call had ended. Several nodes had been killed during that call. One witness was cut off when it ended, and all the others were killed within five seconds. By reading, that is what is left of [witness_misses_acquittal](bugs/witness_misses_acquittal.md). Nothing was applied twice. |
| B6, in `long --lease 1s` 535194 and `storm --lease 1s` 970739 | In each, a write with no header was resent, and showed again after a later delete. That is [plain_resend](bugs/plain_resend.md). |
| B6, in `starved --lease 1s` 647244 | A write with no header went to a node behind a lossy link. Its client hung up after 4 s and resent it through another node, and the first attempt showed after the next write, once the link had healed. That is [plain_resend](bugs/plain_resend.md). |
| B6, in `tight --lease 1s` 379454 | A delete with no header went to a node behind a lossy link. Its client hung up after 1.2 s and resent it through other nodes. The rows of the next write were gone a second after the link had healed. That is [plain_resend](bugs/plain_resend.md). |

The runs of `d73ec1e` are of a debug build, at half the load. The eight of `c0564387` are of a release build. They ran at once on all 32 cores, beside other work, at a load of 110 to 240.
L10 held in the six of them that tried it, `starved` included, and L7 held in `storm`.
The six of `9fc89dfd` ran in the same way, at a load of 100 to 200. They leave out `starved` and `keys`, and no commit between the two builds addresses what broke at `c0564387`.
The later runs of `9fc89dfd` shared seven cores, three at a time. So did those of `3f29ff84` and `06923ad2`, which are of debug builds at half the load.
The first three runs of `d792df98` (805968, 271269 and 471688) were started by an author of the fixes, with the check unchanged, and so were not independent. Someone who had written none of the product read their output and started the later ones.
The runs of `70ebca48` are of a release build, and were started by someone who had written none of the product. They shared 16 cores, six at once and then four, beside other work, at a load of up to about 220.
The six of `a5ac34e6` were started in the same way, at once on 18 cores, at a load of over 100. Nothing broke in them. That B6 held is chance: [plain_resend](bugs/plain_resend.md) is still open.

## What the first version reports now

Anyone who has the first version may run it on a later build. At `2ccaaba` it reported these, in `tight` 803167 and `default` 123433.

| Id | Why | Will it again? |
|---|---|---|
| W4 | It sends a condition, with rows for it to govern, beside a by-filter operation of the same kind. That [now gets a 400](bugs/condition_beside_filter.md). Each of its six writers of `model-*` stops at its first such batch, so it tests less from then on. | Yes |
| L2, L3 | It expects a 200 for another write under a used key. That [now gets a 422](bugs/reused_key.md), which has no `Retry-After`. | Yes |
| L7, 171 times | Its SDK-like clients ignore `x-should-retry: false`. They go on resending after "outcome unknown", even while a node stops. | Sometimes |
| L7, 104 times | Harmless resends had been given up as deadly. That was [innocent_resend_refused](bugs/innocent_resend_refused.md). | Rarely |
| L10 | Reads waited for a copy that an outage had interrupted. That was [outage_waits_for_a_change](bugs/outage_waits_for_a_change.md). | No |
| D2 | Two purges took over 240 s. That was [purge_waits_for_receipts](bugs/purge_waits_for_receipts.md). | No |
| B6 | [plain_resend](bugs/plain_resend.md), as at `2dae3d4`. | Sometimes |

At `69a4e38` it was run again, in `tight` and `default`. Every violation of W4 was that 400, and every one of L2 and L3 that 422. All 22 of L7 were one copy, whose client went on resending after "outcome unknown".
At `3ac7efde`, in `tight`, it reported only the 400 and the 422.

## Checked by hand

At `69a4e38` and `f357e41`, which have the same product code, someone who had written none of it tried the promises that the check does not judge. Each was tried once or a few times, on real processes and mostly without load.
The commands of the README, the tutorial, and the pages on the API, the tools, moving and operations were pasted as they stand, but for those that install something, or need a container or a cloud. The guide's backup, its repairs and its upgrade from `2dae3d4` were followed too.

| Result | Promises |
|---|---|
| Held in the cases tried, which leave out those of the open bugs | B15, W9-W18, Q15-Q21, Q23, Q24, Q26, N7-N10, N12, F2-F8, F10, L14, L18, L19, L21, D5-D8, K1-K6, K8, S1, S2, S4, S5, S7, S8, S11, T4-T7, T9 and T10. Of Q22, that no query is written down, and of Q25, the Python SDK |
| Broken | B10, S3 and T3: a process that joined on an old roster carried it past its intact floor, so that a node which had slept through its eviction served a deleted row, in four runs of four. `verify` passed that roster. At `d73ec1e` the node refused in both runs, and `verify` failed. See [old_roster](bugs/old_roster.md) |
| | L12: [shared_slowness](bugs/shared_slowness.md) |
| | T8: [guide_loses_its_indexer](bugs/guide_loses_its_indexer.md) |
| Not tried | B16, F9, L13, L15-L17, L20, K9, S6, S9 and S10 |

The backups, repairs and purges were tried again at `d73ec1e`, and the API, keys, imports and recall at `3ac7efde`, with the same results.
Under each lease, a cluster also went from `f357e41` to `d73ec1e`, back, and forward again, one process at a time. None of its 4,323 writes, 525 updates and copies, or their resends failed, and every read was fresh.

These differed from the documents in small ways:

| Difference | Since then |
|---|---|
| Headers of 100,000 bytes that arrived at once were accepted, where the limit is 64 KiB (K7). Those of 130,000 got their 431. | [Fixed](bugs/small_slips_at_the_edges.md) |
| A copy reports a later `deadline` for purging than its source, if that has a shorter time of its own: 12.5 hours for one. By reading, it is still rewritten when the source is. | Unchanged, since the later time is still a true bound. The guide now says so |
| `verify` said nothing of a lost floor, or of a lost or damaged object under `names/`. Neither fails a request. | [Fixed](bugs/verify_passes_lost_floor.md) |
| A partial `delete_by_filter` of over 5,000,000 rows deleted 4,194,304, and said that rows remain. A whole one of 5,000,000 took 10 s, and on an overloaded machine got a 503. | Unchanged. The page on the API now gives that bound |
| `Accept-Encoding: *` got no gzip. `freshet key` panicked if it could not print. A misspelt `FRESHET_*` variable is ignored, where a misspelt flag or line is refused. | The first two are [fixed](bugs/small_slips_at_the_edges.md). The variable draws a warning, and the page on settings now says why it is not refused |
| If a lost roster is replaced by `adopt --force`, and one from before that is then put back under a stopped cluster, `verify` passed it and a node turns ready on it. | Tried once more at `3ac7efde`, with one node. `verify` failed. The two namespaces that were written since the adoption got 503s, and a third was served rightly. Another `adopt --force` brought all three back whole. The guide now warns of it |
| A key at its `max_namespaces` still leaves an empty head and some tiny objects for each keyed write that is refused to a new name. | Unchanged, since the refusal must [stop the write's late attempts](bugs/late_attempt_without_receipt.md). The page on keys now says so |

Every test that [the list](../testing/promises.md) names exists, and their assertions were read against the promises. Those of T10 and L19 did not check theirs, K7's checks a far larger header, and W9 named the wrong test as expected to fail. The list now says so.

## Checked by hand again

Most of those checks were repeated at `9fc89dfd`, on a busy machine: the pages' commands, the API and its limits, keys, backups, repairs, purges, replicas, TLS, a sick node and the upgrade from `2dae3d4`. They broke no promise.
One write of 2,097,152 rows, the most that is allowed, got a 503 after 25 s there. These were new:

| Check | Result |
|---|---|
| For 50 s, the bucket ignored, refused, delayed by 5 s, or dropped its replies to one of nine classes of key, such as `floors/` or `roster-pulses/`. That makes 36 runs. Each sent 70 requests at once: every kind, to open and to released namespaces, and changes with and without a key | No acknowledged change was lost or half applied, and every keyed resend got its answer. Service was back within 8 s, and `verify` passed. Listings were held for 20 s, which is [listing_takes_too_long](bugs/listing_takes_too_long.md). One measure of recall got its 503 after 14 s, as in [long_queries_are_held](bugs/long_queries_are_held.md). No other request was held past 12.6 s if it read, 27.6 s if it wrote or 47.6 s if it copied |
| L18: 4,096 log entries with no indexer, and then a takeover | Writes got a 429 before and after it, queries went on, and writes resumed once an indexer was started |
| L19, L21 and T10, in an outage and with a paused node, under both settings of the lease | Held. Each now has a test, as do D8 and T1 |
| The same faults, or conflicts, in 27 more runs, in which one of the two nodes was also stopped, killed or paused | Nothing more broke. Service was back within 6 s, and the slowest orderly stop took 102 s |
| W17: the limits on fusion, proximity, patterns, sort keys, groups, highlights and attributes, at each limit and just past it | Held |
| F9: three busy namespaces on a small disk, beside a fourth that was rewritten 25 times. Then five more, and a second node | The three stayed on the disk. Those that did not fit moved to the new node, once, and no query failed |
| T4: 400 namespaces with random schemas and awkward values, exported and imported again, with and without `--base64` | Every row came back. In 11, a text option had changed in its last digit: [options_parsed_inexactly](bugs/options_parsed_inexactly.md) |

The documents had some figures that passed for today's. These were measured on one node, and the documents now agree with them:

| | `9fc89dfd`, default | `9fc89dfd`, `--lease 1s` | `2dae3d4`, with its lease |
|---|---|---|---|
| GETs of segments for a top-10 query, with the index in memory and the rows in the bucket. The mean of 50 queries, on 130,000 generated rows of 768 dimensions | 94 | | 15 |
| Round trips for the first query to a released namespace of 100 rows | 3 | 2 | 2 |
| For its first write; for a later one | 4; 2 | 3; 2 | 2; 1 |
| For a write that creates a namespace | 8 | 7 | 5 |

Round trips are the request's time on a bucket that took exactly 300 ms.

## Partial faults at `ae91e24a`

The check always has four nodes, and cuts no link of an indexer by itself. Faults that it does not deal were staged on real processes, for 80 to 100 s each. These broke a promise.
Each cost service until the fault ended. The causes are by reading.

| Id | What happened | Why |
|---|---|---|
| L11, L9 | The indexers were cut off from the nodes, and evicted them all, again and again. Nearly all writes and about half of the queries got a 503. That happened in four of six runs with three nodes and two indexers, and in none of three with four nodes. With the indexers killed instead, nothing failed. | The detector knows no roles, so a side with no node can win a partition. Since fixed: [indexers_evict_all_nodes](bugs/indexers_evict_all_nodes.md) |
| L11 | The link between the only two nodes was cut, or four were split in halves, while an indexer reached both sides. No node served every namespace, in four runs of four. | An indexer counts as a witness, but no detour goes through one. Since fixed: [indexer_witness_blocks_failover](bugs/indexer_witness_blocks_failover.md) |
| L11 | With one link cut between two nodes, no namespace of one could be copied into a namespace of the other, in two runs of two. | Only clients' requests take detours. Since fixed: [cut_link_stops_copies](bugs/cut_link_stops_copies.md) |
| L11 | With one link cut between a node and the only indexer, its namespace was not indexed, and then refused all writes. With two indexers it refused up to half at times. Each showed in two runs of two. | Jobs take no detour, and go to an indexer at random. Since fixed: [cut_link_stops_indexing](bugs/cut_link_stops_indexing.md) |
| L12 | A node whose large packets to the bucket were dropped, or whose log entries were refused, stayed ready, and every write to its namespace failed, in four runs of four. | Any answered write, such as that of its pulse, shows its path to be sound: [pulse_hides_failing_log](bugs/pulse_hides_failing_log.md) |
| L12 | A node whose large packets to its peers were dropped stayed ready, and every write and query through the others failed, in two runs of two. | Health goes by small pings, on a link of their own: [pings_hide_black_hole](bugs/pings_hide_black_hole.md) |

A second checker, with a model of its own, raced up to five changes of every kind on one namespace beside queries, under the check's faults and random sets of cut links. Each of about 13,000 such bursts had a serial order.
Values that were removed in 22 ways left the bucket by their deadline in ten runs of ten, each with a stop, a kill, a release or crowding just afterwards.

## Promises that are weaker than they were

The README and `docs/` at `f357e41` were compared with those of `2dae3d4`, and with the weakenings that were known then. These seven were neither back to their former words nor listed as open bugs.
Each was then staged, and in none did the former words hold. None was fixed, so each is now an open bug, with a test that is expected to fail.

| Words | Since | Open bug | Why it stays |
|---|---|---|---|
| The purge deadline is a day by default, where it was an hour | `dad5a73b` | [purges_take_longer](bugs/purges_take_longer.md) | The history shows a choice of cost, and no missed deadline: an hour rewrote six times as much. An hour can still be set |
| "Add the excess" to it, and it needs "an indexer that keeps up" | `50a38403`, `0c85cdd9` | The same | No fixed time covers work of any size |
| An orderly stop fails no request only if the others "have capacity to spare" | `038ee2d1` | [stop_needs_spare_capacity](bugs/stop_needs_spare_capacity.md) | A node without it must refuse |
| Followers may read the bucket, and keyword queries wait for a takeover | `4fa99c8b`, `48c69101`, `91f7dc16` | [followers_need_the_owner](bugs/followers_need_the_owner.md) | They cost only time, and keep answers fresh |
| A keyed write's answer can keep deleted ids past a deadline of under an hour, encrypted under a key that may be guessed | [purge_leaves_ids](bugs/purge_leaves_ids.md) | [purges_take_longer](bugs/purges_take_longer.md) | The resend is owed that answer. At `2dae3d4` the ids stayed in the clear |
| A node that is too small for a backlog sets its namespace aside, though a larger node could serve it | The corrections | [small_node_keeps_backlog](bugs/small_node_keeps_backlog.md) | It has since been fixed |
| Pins that move together can pass a key's limit (K8) | Before `2dae3d4` | [pins_move_together](bugs/pins_move_together.md) | To honour only some of them was tried, and broke F5. A fix needs a count for the whole cluster |

Since `f357e41`, a `recall_target` no longer changes any search, since all make the highest effort, and a copy of a deleted source must begin again within half an hour.
The default lease, the 400, the 422, "outcome unknown", the new limits and the one full stop to upgrade were decided, and are in [the changelog](earlier-upgrades.md).

## What broke at `2dae3d4`

Before those, 24 runs of `2dae3d4` dealt 1,072 faults and got 1,500,800 answers, and eight more followed. They and some staged cases broke these promises:

| Id | What happened |
|---|---|
| B7 | A deletion was resent while its namespace was missing, and its delayed first attempt later removed acknowledged rows. This showed in every run that tried it. |
| B6 | A write that was resent with no header landed again after a later delete or overwrite, in about one run in three. |
| B5 | In a staged case, an SDK's resend after a lost reply brought back a row that another client had deleted. |
| B14 | Under a lease, a node whose clock had stood still answered from old state. With `--lease 0` it did not. |
| L10 | In a long outage of the bucket, many queries waited 5 to 10 s for their 503. |
| D1 | In one `storm` with `--lease 0`, 22 segments still held deleted rows 110 s after the last fault, against a deadline of 86 s. |

The second version was first run on `2dae3d4`, to show that its new cases can fail. They did: a late resend undid another client's change (B5), and even lifted a hold (N6),
and another change under a used key got a 200 without being applied (B1).

## How the check was changed

These are all the differences between the first version and the third, by file. No fault or rate changed, and only one limit.
The second version's author made those marked 2. Someone else reviewed them, found one loosening, and made those marked 3. Neither wrote the fixes in question. Of those marked 3, the rules for a request that is given up and for a purge [were reviewed](changed-tests.md) then, and the others [later](#the-fourth-version).
The rules for a request that is given up, and for a purge, came after the runs of `39865d3`, and the rule for exports after those of `5631edd` and `c60db15`.

| Rule | File | Change |
|---|---|---|
| The default lease is 0 (2) | `check.py`, `judge.py` | `freezes` is also true when no lease is named. A wrong answer on waking is put down to B14 alone only under a named lease other than 0. |
| Another request under a used key gets a 422 (2) | `judge.py`, `surge` | A reused key (an id over 2^40) that gets a 200 breaks B1. L2 allows a 422 for those ids only, and L3 asks no `Retry-After` of it. |
| "Outcome unknown" is final (2) | `wire.py` | A 503 with `x-should-retry: false` and "may or may not" in its text is recorded with `is_unknown`, and ends the client's resends, in doubt. |
| | `clients.py`, `Cells.write_on` | After it the client goes on to the cell's next write, which no earlier attempt may undo. |
| | `judge.py` | In `judge_cell`, `acked` is the last acknowledged step and not their number. In `service`, that answer breaks W4 unless the request had a retry count above 0, and was late or followed an attempt in doubt. L7 excuses that answer. |
| Only an SDK heeds that answer (3) | `wire.py`, `call` | It ends the resends only if the request had a retry count and the text says "was applied recently". After any other 503 clients go on, as in the first version. The rule for W4 and the excuse of L7 are narrowed to that text too. |
| A request that two nodes died with is given up (3) | `judge.py`, `service` | The first version takes that for any other 503, and the second for a wrong "outcome unknown". Now the first such answer to a request breaks W4 unless two nodes were killed, stopped, paused or cut off during it, or up to 2 s before. For an SDK's resend, one during its call and two in five minutes are enough. L7 does not excuse it. The requests are counted. |
| That answer binds (3) | `judge.py`, `Operation` | The second version asked nothing of a write that ended so, where the first would have resent it and required it to show. No two writes to a cell have the same bytes, so an answer that says "was applied recently" now sets `acked` as a 200 does. |
| A first attempt leaves a receipt (2) | `clients.py`, `story` | Every third story has a twin in the mode `resend`, with the plots `creation`, `deletion`, `lifting`, `schema`, `copy`, `drop` and `branch` in turn. Count 0 is applied, another change undoes it, and count 1 comes up to 270 s later. It must change nothing (B5, or N6 for `lifting`). |
| Refusals leave receipts (2) | `judge.py`, `lives`; `clients.py`, `copy_on` | Two excuses are gone: an attempt in doubt may no longer be applied after its key got a 400, a 404 or an answer of no rows, nor after a hold refused it. |
| A condition beside its by-filter operation is a 400 (3) | `clients.py`, `Models.write_on` | Such a batch is still sent, as a story that expects a 400 (W2). The model stays as it was, so any part that is applied shows in later reads. |
| A purge waits for receipts that hold ids (3) | `check.py`, `search_the_bucket` | The namespaces `model-*`, whose keyed writes return ids, get 330 s more than the 240 s of the others. |
| A failed export marks its output (3) | `clients.py`, `export` | A line that is not JSON ends the reading, and is an error unless the export exits with a failure. |
| There are `floors/` and `roster-pulses/` (2, 3) | `rig.py`, `objects`; `judge.py`, `purges` | The whole of the cluster's prefix is searched, and not only `namespaces/`. No other object may hold any row (D1, D2). D3 still looks only under `namespaces/`. |

`--lease` now needs a unit unless it is 0, which the check already gave it.

## The fourth version

A third person, who had written none of the product, rebuilt the check from the first version and the table above, and questioned each rule. Four were not accepted as they stood, and are now stricter.

| Rule | What was wrong | Now |
|---|---|---|
| L7 excuses "outcome unknown" | A resend of a cell's write finds the cell as it would leave it, and is owed a 200. The excuse would hide an orderly stop that failed it. | There is no such excuse. A late attempt is excused, as in the first version. |
| A purge gets 330 s more | The product could meet the first limit, and [now does](bugs/purge_waits_for_receipts.md). | 240 s. Runs of `2ccaaba` would have allowed 570 s, but none of this version purged on request. |
| The bucket is searched once all purges have ended | A purge that said too soon that it was done could go unnoticed behind a slow one. | Each namespace is also searched as soon as its own purge has ended. |
| "Outcome unknown" ends a call in doubt | A story whose change ended so was not judged. | It counts as applied, and the story goes on. |

The others were accepted. One is weak: with a fault every few seconds, any five minutes have two failures, so an SDK's resend may be given up after any one failure during its call.
That is still stricter than the first version, which allowed any 503 amid faults. A client that runs out of patience keeps the first version's excuses, since nothing has decided its key.

The fourth version caught all 58 of the doctored records for which run 290898 had material. It was also run on `2dae3d4`, where its resends broke B5 and N6.
That build accepts the batches that now get a 400, so W2 broke, and the model parted from the data: the other ids in that row, but for B7, follow from that. Its author also made the two fixes that the first version led to.

Someone else has since [reviewed it](changed-tests.md), and added one rule: "outcome unknown" for a cell's write breaks W4, unless the attempt was late. That rule changed no verdict in the six records that were judged again.

## Verdicts

Each verdict is that of the latest commit on which the check tried [the promise](../testing/promises.md), with the number of checks that were made. A promise that is not listed has no verdict of its own.
*Open* names a bug that still breaks the promise, perhaps only in a bucket that fails its guarantees. A verdict covers only the requests and faults of this check, so [a bug that was found in another way](bugs/README.md) can break a promise that held here.

The list was drawn up from the documents at `2dae3d4`, and each of its tables ends with the promises that later documents added.
Three were reworded along with the product: W13 let a first schema be thrown away, Q16 also covered pages by `offset`, and S12 allowed the floor no time to follow.

| Id | Verdict |
|---|---|
| B1 | Held at `3a857c92`: 8,308 |
| B2 | Held at `3a857c92`: 77,954. **Open:** [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md), [lost_last_entry](bugs/lost_last_entry.md) |
| B3 | Held at `3a857c92`: 1,625,820 |
| B4 | Held at `3a857c92`: 423,337 |
| B5 | Held at `3a857c92`: 259,763. **Open:** [transport_copies_deletion](bugs/transport_copies_deletion.md), [upload_outlasts_receipts](bugs/upload_outlasts_receipts.md) |
| B6 | Held at `3a857c92`: 259,509. **Open:** [frozen_router](bugs/frozen_router.md), [plain_resend](bugs/plain_resend.md) |
| B7 | Held at `3a857c92`: 259 |
| B8 | Held at `3a857c92`: 2,783 |
| B9 | Held at `3a857c92`: 60 |
| B10 | Held at `3a857c92`: 606,970. **Open:** [old_roster](bugs/old_roster.md), [stale_query_during_inquiry](bugs/stale_query_during_inquiry.md) |
| B11 | Held at `3a857c92`: 6 |
| B12 | Held at `3a857c92`: 175,243 |
| B13 | Held at `3a857c92`: 2,489 |
| B14 | Held at `3a857c92`: 1,721. **Open:** [stale_query_during_inquiry](bugs/stale_query_during_inquiry.md) |
| W1 | Held at `3a857c92`: 1,405,473 |
| W2 | Held at `3a857c92`: 174,067 |
| W3 | Held at `3a857c92`: 101,965 |
| W4 | Held at `3a857c92`: 117,434. **Open:** [witness_misses_acquittal](bugs/witness_misses_acquittal.md) |
| W5 | Held at `3a857c92`: 3,256. **Open:** [deletion_forgets_receipts](bugs/deletion_forgets_receipts.md) |
| W6 | Held at `3a857c92`: 2,461 |
| W7 | Held at `3a857c92`: 57. |
| W8 | Held at `3a857c92`: 1,703,751. |
| W9 | **Open:** [frozen_router](bugs/frozen_router.md) |
| W11 | Now limits: [repeat_told_unknown](bugs/repeat_told_unknown.md), [second_deletion_told_unknown](bugs/second_deletion_told_unknown.md) |
| W19 | **Open:** [transport_copies_deletion](bugs/transport_copies_deletion.md) |
| W24 | **Open:** [deletion_forgets_receipts](bugs/deletion_forgets_receipts.md) |
| Q1 | Held at `3a857c92`: 62,344 |
| Q2 | Held at `3a857c92`: 131,998 |
| Q3 | Held at `3a857c92`: 44,469 |
| Q4 | Held at `3a857c92`: 11,365 |
| Q5 | Held at `3a857c92`: 19,288 |
| Q6 | Held at `3a857c92`: 13,407 |
| Q7 | Held at `3a857c92`: 13,517 |
| Q8 | Held at `3a857c92`: 13,583 |
| Q9 | Held at `3a857c92`: 13,323 |
| Q10 | Held at `3a857c92`: 22,156 |
| Q11 | Held at `3a857c92`: 58,890 |
| Q12 | Held at `3a857c92`: 22,676 |
| Q13 | Held at `3a857c92`: 71 |
| Q14 | Held at `3a857c92`: 3,647 |
| N1 | Held at `3a857c92`: 6,425 |
| N2 | Held at `3a857c92`: 156 |
| N3 | Held at `3a857c92`: 572 |
| N4 | Held at `3a857c92`: 1,272 |
| N5 | Held at `3a857c92`: 286. **Open:** [unlisted_head](bugs/unlisted_head.md) |
| N6 | Held at `3a857c92`: 336 |
| N10 | **Open:** [small_promises_given_up](bugs/small_promises_given_up.md) |
| N11 | Held at `3a857c92`: 69,297 |
| F1 | Held at `3a857c92`: 203,117 |
| F3 | **Open** in its former words: [followers_need_the_owner](bugs/followers_need_the_owner.md) |
| F6 | **Open:** [small_promises_given_up](bugs/small_promises_given_up.md), and in its former words [followers_need_the_owner](bugs/followers_need_the_owner.md) |
| L1 | Held at `3a857c92`: 290 |
| L2 | Held at `3a857c92`: 780,483. |
| L3 | Held at `3a857c92`: 169,333 |
| L4 | Held at `3a857c92`: 3,171. **Open:** [lost_pulses_stop_the_cluster](bugs/lost_pulses_stop_the_cluster.md) |
| L5 | Held at `3a857c92`: 67. **Open:** [slow_crash_loop_pauses_jobs](bugs/slow_crash_loop_pauses_jobs.md) |
| L6 | Held at `3a857c92`: 55,880. **Open:** [long_queries_are_held](bugs/long_queries_are_held.md) |
| L7 | Held at `3a857c92`: 112,130. **Open:** [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md), [innocent_resend_refused](bugs/innocent_resend_refused.md), and in its former words [stop_needs_spare_capacity](bugs/stop_needs_spare_capacity.md) |
| L8 | Held at `3a857c92`: 92 |
| L9 | Held at `3a857c92`: 24. Broken by [staged faults](#partial-faults-at-ae91e24a) at `ae91e24a`, and since fixed: [indexers_evict_all_nodes](bugs/indexers_evict_all_nodes.md) |
| L10 | Held at `3a857c92`: 44,565 |
| L11 | Held at `3a857c92`: 13. Broken by [staged faults](#partial-faults-at-ae91e24a) at `ae91e24a`, and since fixed: [indexers_evict_all_nodes](bugs/indexers_evict_all_nodes.md), [indexer_witness_blocks_failover](bugs/indexer_witness_blocks_failover.md), [cut_link_stops_copies](bugs/cut_link_stops_copies.md), [cut_link_stops_indexing](bugs/cut_link_stops_indexing.md). Later staged faults showed two more, and one is fixed: [refused_witness_evicts_node](bugs/refused_witness_evicts_node.md). **Open:** [survivor_waits_out_back_off](bugs/survivor_waits_out_back_off.md) |
| L12 | **Broken** by [staged faults](#partial-faults-at-ae91e24a) at `ae91e24a`. Since fixed: [pulse_hides_failing_log](bugs/pulse_hides_failing_log.md) |
| L13 | **Open:** [narrow_link_ends_lease](bugs/narrow_link_ends_lease.md) |
| L14 | **Open:** [missing_head](bugs/missing_head.md), [wrong_head](bugs/wrong_head.md), [older_objects_name_no_owner](bugs/older_objects_name_no_owner.md) |
| L22 | **Open** for a [query across namespaces](../docs/known-issues.md#when-nodes-stop-or-fail), which goes to all its owners at once, and for one to a spread namespace, which goes to all its holders |
| D1 | Held at `3a857c92`: 24,375. **Open:** [purges_take_longer](bugs/purges_take_longer.md), [small_owner_collects_nothing](bugs/small_owner_collects_nothing.md) |
| D2 | Held at `3a857c92`: 9,656 |
| D3 | Held at `3a857c92`: 17,161. **Open:** [small_promises_given_up](bugs/small_promises_given_up.md), [small_owner_collects_nothing](bugs/small_owner_collects_nothing.md) |
| D4 | Held at `3a857c92`: 1,060 |
| K8 | **Open:** [pins_move_together](bugs/pins_move_together.md) |
| S3 | **Open:** [old_roster](bugs/old_roster.md) |
| S4 | **Open:** [misled_pair_stops_sound_node](bugs/misled_pair_stops_sound_node.md) |
| S9 | A [deferred change](../docs/api/resends.md) is refused if its node fails before the fetch, and clocks differ by four minutes |
| S11 | **Open:** [ruled_out_cannot_be_deleted](bugs/ruled_out_cannot_be_deleted.md), [deletion_misses_foreign_entry](bugs/deletion_misses_foreign_entry.md). Fixed: [foreign_entry_outlives_deletion](bugs/foreign_entry_outlives_deletion.md) |
| T1 | Held at `3a857c92`: 142 |
| T2 | Held at `3a857c92`: 7 |
| T3 | Fixed: [verify_skips_spares](bugs/verify_skips_spares.md), [verify_passes_lost_floor](bugs/verify_passes_lost_floor.md) |
| N15 | Held at `3a857c92`: 813 |
| N17 | Held at `3a857c92`: 542 |
| N18 | Held at `3a857c92`: 813 |
| X3 | Held at `3a857c92`: 1,355 |
| X4 | Held at `3a857c92`: 271 |
| D12 | Held at `3a857c92`: 271 |
| BK1 | Held at `3a857c92`: 543 |
| BK3 | Held at `3a857c92`: 460 |
| W31 | Held at `3a857c92`: 905 |
| CK1 | Held at `3a857c92`: 181 |
