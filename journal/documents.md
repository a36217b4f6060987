# Documents: guards and subqueries

**The problem.** Conditions governed single rows, so a late version of a document could delete the chunks of a newer one.
A filter saw one chunk, so "rent and notice" missed a document with those words on two pages. And an access list had to be
on every chunk, so taking a reader off a matter of 133,000 rows rewrote all their vectors, in several writes.

**The roofline.** That matter has 2,660 documents. Their lists are some 50 KB, which is one log entry. A query must then
turn a list of documents into rows: one lookup for each, in a column that is already there.

## Options

| Question | Option | Verdict |
|---|---|---|
| Access lists | Patches that leave the vector where it is | A new kind of row in every segment and merge, and still 133,000 changes. It does nothing for Boolean search |
| | A join inside the search | It could stop early, but every plan, index and partial answer would have to know of it |
| | **Answer the subquery first, and put its values in as a list** | The search is unchanged. A `Distinct` aggregate gives the values, on followers and over parts too |
| Where the list goes | Rewrite the request's text | It would be printed and parsed again, and be bound by the 16 MiB of a body |
| | **A node of the bound filter** | Holders get the request's text and the values so far, from which they tell the stage |
| Across namespaces | One list from all of them | Ids of documents repeat between matters, so one matter's list would open another's document |
| | **Each has its own** | It also needs no further round |
| In a write | Each part sees the parts before it | A delete would change what the patch beside it selects |
| | **All see the rows from before the batch** | That includes the batches ahead of it in its log entry. A partial write is refused |

A failed guard is a refusal with a receipt, so a resend gets the same 409. The SDKs retry a 409 unless told not to, and the
reply tells them. A query with no subquery pays for one walk over its filter.

## Figures

Medians in milliseconds, for documents of 50 chunks with 768 dimensions, and a bucket with no delay. They come from an
unoptimised test build, on one node of a machine that other work had overloaded. So compare them only with each other.

| | 2,000 rows | 133,000 rows |
|---|---|---|
| Removing a reader from every chunk | 132, and 13 MB | 15,165, and 1,215 MB |
| Removing one from every document's row, in three runs | 14 to 25, and up to 0.2 MB | **45 to 90, and up to 5.2 MB** |
| Replacing a document; with a guard | 49; 51 | 53; 65 |
| `ANN` for a reader of all documents: lists on the chunks; by a subquery | 1.7; 1.9 | 7.2; 10.8 |
| The same for a reader of a tenth | 1.2; 1.4 | 2.2; 11.7 |
| `ANN` under three terms over whole documents | 2.2 | 23 |
| A subquery that selects every id | 2.8 | 169 |

The megabytes are the log and the segments that followed.

## What is left

- A subquery is answered anew for each request, and costs a few milliseconds in a large matter. Its values could be kept for
  as long as the snapshot is.
- Queries with subqueries are not audited for recall.
