# Refinements: a second bit for long vectors

## The problem
Vectors of over 384 dimensions have codes of one bit. A top 10 on real rows then read 56 full vectors from disk, or made 60 to 80 requests to the bucket, where 20 was the target. Over the headline's 17 filters it read 93.

## The options
These are the rows that pass at 2.5 deviations if the answer's radius is known, in a simulation on 30,000 real rows of 768 dimensions.

| Bits a dimension | 0.5 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| Bytes a row | 56 | 104 | 200 | 296 | 392 |
| Rows | 294 | 54 | 22 | 15 | 12 |

The second bit saves 32 reads, and the third only 7 for as much memory. That left where to put the second. Only the last of these was built.

| Design | For | Against |
|---|---|---|
| Codes of two bits | One line of code, and even a first query gains | It doubles what [must be in memory](beyond-memory.md), what a scan without a sieve reads, and what a cold query downloads |
| Use the sieve's 512 signs as the further bits | No memory | A row's signs lie in 512 lines, which cost about as much as a read. The error would fall by only a fifth |
| **An array of its own, for the rows that the first bit admits** | Scans stay as they were, and memory can give it up | An earlier version [made answers depend on the caches](signs-and-corrections.md) |

That dependence is gone, by [the sieve's method](bugs/pages_across_warming.md). A search that lacks a refinement makes it again from the full vector, and so gives the row the same floor.
A refined estimate is raised until its floor is at least that of its code, so everything after scoring still sees one test.

Two tests are two chances to fail. At 2.6 and 2.9 deviations they lose 0.47% and 0.19% of the rows on the answer's very edge, and some of those are the same rows. One at 2.5 loses 0.62%.

## Results
Counts are exact, and no class had a recall under 0.999. Each cell has no filter; 10%; 1%; and the mean of all 17 filters.

    search --vectors passages-768.npy --queries questions-768.npy --segments 30000 --dimensions 768 --text-bytes 1000 --samples 100 --states rows-on-disk,rows-in-bucket
    search --segments 130000 ...the same

| | Real rows: disk reads | GETs | Generated: disk reads | GETs |
|---|---|---|---|---|
| Before | 56; 46; 37; 47 | 60; 79; 77; 67 | 58; 41; 40; 93 | 62; 75; 151; 136 |
| Refinements | 26; 22; 21; 25 | 26; 32; 35; 31 | 27; 22; 20; 33 | 33; 33; 41; 57 |
| And a likely first wave | the same | **16; 20; 22; 21** | the same | 22; 21; 23; 31 |

So the target of 20 GETs is met without a filter and at 10%, and missed by two at 1%. It needs the refinements in memory, so **a namespace's very first query does not meet it.**

**A likely first wave.** The shortlist allows for the worst luck, since a miss means scoring everything again. A wave need not: a miss costs one more round trip. With estimates raised by 0.45, 0.35 and 0.25 of their uncertainty,
400 real queries under a filter of 10% made 22.8, 21.2 and 19.8 GETs, and 0%, 1% and 4% took a second wave. It is 0.35, and 0.7 for estimates that are not refined.

That first cost large cold searches nearly a whole round trip. The untried rest of the shortlist looked like another window to come, so the search let go of the attributes that it had fetched. I blamed the caution, until raising it made things worse.

**A tighter radius.** Refined estimates set the radius at 0.55 of their uncertainty, and not 1.1. In the counted costs that reads 5% fewer signs and codes.

## What it costs
- Segments grow by 104 bytes a row, which is 2.3%. Building 30,000 and 130,000 rows took 1.53 and 7.7 s of CPU, against 1.40 and 6.3. Those are single runs on an overloaded machine.
- With everything in memory, the mean search took 125 µs for 115 on the real rows, and 197 for 267 on the generated ones, with both builds running side by side. The first version lost a fifth on real rows.
  Its first cutoff was loose, so it refined hundreds of rows, and it worked out floors for those that it then dropped.
- Without its refinements, a search reads 5 to 8% more rows than before.

## Against faiss and Qdrant
`benchmarks/real_rows.py ROWS QUERIES FOLDER --samples 300`, on one thread of an overloaded Zen 5 with AVX-512. The others are tuned to a recall of 0.96 on the scored queries, and faiss takes the best of ten indexes. Ours was 0.999 or more.
Each cell has the median µs, and its ratio to ours with the range of nine turns. Their times include a call from Python. The 768-d rows were searched by the first version above.

| Rows | Filter | Freshet | faiss | Qdrant Edge |
|---|---|--:|---|---|
| 30,000 x 768 | none | 157 | 244: 1.5 (1.3-2.6) | 170: 1.1 (0.85-1.7) |
| | 10% | 118 | 251: 2.0 (1.5-3.6) | 264: 2.0 (1.6-2.5) |
| | 1% | 59 | 122: 2.1 (1.8-2.5) | 79: 1.4 (1.3-2.7) |
| 100,000 x 384 | none | 220 | 465: 2.1 (1.6-2.7) | 507: 2.3 (2.2-2.4) |
| | 10% | 152 | 602: 3.7 (2.6-5.0) | 432: 3.1 (2.2-3.5) |
| | 1% | 47 | 159: 3.3 (2.5-3.6) | 77: 1.6 (1.3-1.9) |

We are ahead in five cases, and level with Qdrant in the first. The aim of twice is met in three. faiss's best was PQ fast-scan in 256 lists, and at 1% a plain scan of the matches.
These sets are small. A graph's time grows more slowly than ours, so expect it to do better without a filter on millions of rows.
