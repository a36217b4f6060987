# A cursor for rankings by distance

## The problem

Two pages of one `ANN` ranking, taken by `offset`, could [share a row](bugs/pages_across_a_merge.md) if the rows were indexed between them: 7 of 3,000 pairs of pages of 1,000.
No fix exists under `offset`, since a count of rows does not say which rows those were. To keep even the weaker promise, that pages agree while nothing changes, the search chooses rows by a
*standing* of their own, and cannot vary its effort ([paging](bugs/paging.md)).

## Options

| Option | For | Against |
|---|---|---|
| Make every page exact | No new field | A cold query read 201 MB where it read 45 MB |
| A token that names a snapshot | Pages are those of one search, even under writes | Segments must be held against collection and purging, the token expires, and only some nodes can serve it |
| `["id", "NotIn", seen]` | It works already | The request grows with every page |
| **The last row's `$dist` and id** | No state, no expiry, any node, any depth | A row that `ANN` missed on its page is never shown |

The last rests on one fact: a row has the same distance, bit for bit, in the tail and in every segment. A prototype compared 1,000 queries before and after indexing, and no distance changed.
It is two plain values and not an opaque token, because the official SDKs return both already, so only the request needs an extra field.

## How it is built

- The vector search knows no ids. It drops nearer rows, and returns every row at the cursor's distance without counting them. Their ids are then read, and those not above the cursor's join the offset.
- That alone is right, but slow. The shortlist would be cut by the estimates of rows on earlier pages, turn out empty, and be made again with no bound, from every row.
  So only rows that are very likely beyond the cursor set the cutoff, and those surely before it are not measured.
- The rows within the codes' error of the cursor must still be measured. On noise that is many: the page after row 5,000 of 6,000, in 32 dimensions, measured 2,539 rows, and found 1,000 of 1,000 over 50 queries.
- A client reads `$dist` as a 64-bit float and writes the same digits back. The node reads those straight into 32 bits, since rounding twice can give the next float.

`limit.per` is refused beside a cursor: its counts would start again on each page.
