# The vector stage of the headline

## More planes than dimensions
With [a second rotation](bugs/pages_across_warming.md), the [sieve](sieve.md) can have any number of planes. A query then has larger coordinates to choose from.
These are means over the headline's filters at top 10, on 200,000 rows of 128 dimensions.

| Planes | Bytes a row | The benchmark's rows: lines of signs; codes | The same, away from the query | Real text |
|--:|--:|---|---|---|
| 128 | 16 | 9,256; 4,717 | 26,232; 17,606 | 6,340; 3,273 |
| **256** | 32 | 8,853; 3,751 | 29,574; 9,859 | 5,931; 2,931 |
| 512 | 64 | 8,226; 3,330 | 27,212; 8,127 | 5,555; 2,714 |

512 were no faster than 256, for twice the memory.
