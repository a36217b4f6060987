# Reading rows one at a time

## The problem
With memory for a tenth of the data, a top-10 query at 768 dimensions read 1.6 MB from disk to use 80 KB, and took 11 times the CPU of
a query in memory. Each full vector came in a block of 48 KiB, each row's attributes in another of 16 KiB, and both were fetched for
the whole shortlist. The block was the unit of checksums, so nothing smaller could be trusted.

## Records
A row's vector and its attributes are now *records*, stored exactly as blocks are, inside the payload of a block. The cache verifies and
pins a record with the code that it has for blocks. Memory still holds whole blocks, which grew to 256 KiB since nobody reads one for
a single row. The price is 24 bytes a row (0.7% at 768 dimensions, about 14% at 64 in `f16`), and checksumming each byte twice when building.

**Finding a row without its block.** Rows vary in size, and the directory must not have an entry for each.

| Option | Why not |
|---|---|
| Slots of one size, with overflow | Wastes space on varied text, and a long row costs another round trip |
| The offset beside each code | Changes every kernel's stride, and does nothing for patches or for namespaces without vectors |
| Read the block if the offset is not at hand | 256 KiB a row for a cold page of an export |
| **Pages of offsets among the indexes** | 4 bytes a row, against 104 of code. Chosen |

The first three were not built. A block repeats its own offsets, so a namespace that is in memory never touches the pages.

**Attributes beside the vector, or apart?** Only this layout was built; the other's figures are arithmetic. For 27 rows measured and 10 returned:

| | Reads | Waves from disk | Bytes, in sectors of 512 | Requests to the bucket |
|---|--:|--:|--:|--:|
| Apart | 37 | 3 | 114 KB | up to twice as many |
| **Beside** | 27 | 2 | 128 KB | 28 |

Drives run out of reads before bytes, and each wave wakes a thread, so beside wins. Attributes come with the vector only up to 4 KiB
from disk, and 256 KiB from the bucket; longer ones are read for the returned rows alone. What loses is any scan of one kind of record.
Exact search reads a third more with 1 KB of text. A filter on an attribute that has no index yet passes over the vectors too, which is
13 times the bytes with 250-byte rows, until a merge gives it an index.

## What a query reads
The counts below come from the search alone, with no device: neighbouring records count as one read. Top 10, 1,000 bytes of text returned.

    search --segments 130000 --dimensions 768 --text-bytes 1000 --states rows-on-disk,codes-on-disk,rows-in-bucket

| Filter | Reads | KB (in sectors of 4 KiB) | Requests to the bucket, in one round |
|---|--:|--:|--:|
| None | 37 | 173 (304) | 26 |
| 10% | 27 | 128 (226) | 28 |
| 1% | 25 | 118 (209) | 42 |
| 0.1% | 68 | 318 (562) | 119 |
| 10%, away from the query | 132 | 624 (1,097) | 122 |

So the aim of 150 KB is met by ordinary filters on a drive with small sectors, and missed otherwise. The limit is the shortlist, not the
layout: a row is 4.3 KB, and a search of a few hundred matches allows twice the usual doubt so that its answer is exact.

## Real embeddings
I expected the generated topics to be representative. They are not. On 100,000 passages of the United States Code at 384 dimensions, with
short questions as queries, many rows are almost equally near, and one bit for each dimension cannot tell them apart.

    search --vectors passages-384.npy --queries questions-384.npy --segments 100000 --text-bytes 1000 --states rows-on-disk

| | Reads: none / 10% / 1% | KB, no filter | Waves | Recall, no filter |
|---|---|--:|--:|--:|
| One bit, two waves | 240 / 165 / 95 | 868 | 2 | 0.975 |
| Waves that triple | 139 / 106 / 70 | 459 | 3.5 | 0.975 |
| Waves that double | 139 / 105 / 69 | 452 | 4.5 | 0.975 |
| Two bits, two waves | 34 / 31 / 26 | 112 | 1.9 | 0.952 |

Both changes were kept. The first wave is 1.5 times the answer, and each later one goes four times as far, so a short shortlist still takes
two. Vectors of 257 to 384 dimensions now get two bits. That nearly doubles their codes, and makes most queries in memory a tenth to a third
quicker. It also costs recall, because the search stops sooner when its estimates are better: over six filters, top 1, 10 and 100, with and
without copies, the lowest cell fell from 0.975 to 0.955.

End to end, `freshet bench recall` with copies of these passages had a lowest cell of 0.945, warm or cold. With both changes:

| Passages | Reads: none / 10% / 1% | KB, no filter | Reads with one bit and two waves, no filter |
|---|---|--:|--:|
| All distinct | 33 / 30 / 26 | 109 | 240 |
| A fifth are boilerplate (`--boilerplate 0.2 --copy-noise 0.05`) | 32 / 30 / 26 | 109 | 229 |
| Ten near copies of each (`--distinct 10000 --copy-noise 0.05`) | 41 / 31 / 26 | 153 | 372 |
| Ten exact copies of each (`--distinct 10000`) | 50 / 31 / 26 | 192 | 500 |

We have no real embeddings of 768 dimensions. If they behave like these, they may need two bits as well.

## Codes on disk
With memory for a twentieth of the data, some namespaces' codes are on disk too. A block of codes is therefore a run of records of about
4 KB. In memory the scan steps over their headers with one shift and one multiplication for each row.

That alone did nothing. A search that lacked codes asked for all that it might need and started again, which suits the bucket. Now it keeps
its place: the band that lacked codes waits, and is scored when they come, in the same order as in memory. Only from the bucket does it look ahead.

| Codes and rows on disk | MB: none / 10% / 1% | Waves |
|---|---|--:|
| Look ahead and start again (04a94de) | 11.9 / 13.7 / 4.9 | 3 |
| **Go on band by band** | 2.8 / 2.3 / 2.1 | 9-10 |

Nine waves and 140 to 330 reads are still dear. An unfiltered query of this segment scores a sixth of its codes, and a filter of 10% leaves
a match in nearly every record. This state is for namespaces that are seldom asked.

## In memory
Microseconds of CPU for the search alone, 130,000 rows of 768 dimensions, on an idle virtual machine. The range of three alternating runs:

| | None | 10% | 1% | 0.1% |
|---|--:|--:|--:|--:|
| Before records | 199-211 | 85-94 | 91-94 | 62-69 |
| With records of rows and of codes | 199-211 | 87-91 | 89-94 | 60-66 |
| Later, without going on band by band | 231-265 | 107-115 | 116-129 | 65-68 |
| Later, with it (b5b7932) | 226-229 | 105-108 | 115-118 | 64-69 |

Neither change costs anything that shows. The step between the pairs came with other work, probably the ranking of centroids by groups,
and has not been profiled. With its rows on disk the same search takes about 50 µs more, not counting the reads themselves.
