# Ordinary metadata: JSON, and integers that widen

**The problem.** Document loaders emit nested objects, a score that is `1` in one row and `0.5` in the next, and URLs for
ids. Each got a 400, as did a filter on an attribute that no row had had yet.

**The roofline.** A declared path can be as quick as a flat attribute, since both can be one column. A change of type need
cost only one log entry when it is made, and one rewrite of the segments later. A query that uses neither need do nothing.

## Options

| Question | Option | Verdict |
|---|---|---|
| Paths | Flatten every object into attributes | It loses order, empty objects and arrays of objects, and keys that are data use up the 1,024 attributes |
| | Parse the JSON in each query | 548 ms at 133,000 rows, against 1.4 ms for a column |
| | Copy a path's value when the row is written, and refuse late paths | Quick, but nobody knows all their filters on the first day |
| | **A derived attribute** | New rows store it. Older segments compute it from their rows until a merge rewrites them |
| Widening | Change the type in place | Each reader of a column would have to know that segment's type, and one that forgot would read a wrong number |
| | **Drop the attribute, and derive a new one from it** | An attribute's id keeps one type for ever, and it is the mechanism that paths need anyway |
| Large integers | Round them, or keep a mixed type | The first loses data silently. The second touches every comparison |
| | **Refuse to widen while one is stored** | It is a [guard](documents.md) of the batch, so it is atomic and needs no new code in the owner |
| Unknown attributes | A null field in the search | Every kind of query would gain a case |
| | **Rewrite the request before it is bound** | Each test of null has one verdict, so the search never hears of it |

Only the first two options for paths were timed. The rest were settled by reading the code.

A segment's directory says how many attributes its schema had, and so which ones it lacks. A filter on a widened attribute
still uses the old column of integers. The tail is rebuilt when the schema gains a derived attribute.

## Figures

Medians in milliseconds, as the client saw them, for rows with 768 dimensions. They come from an unoptimised test build, on
one node of a machine that other work had overloaded. So compare them only with each other.

| | 2,000 rows | 133,000 rows |
|---|---|---|
| `ANN` with a filter on a flat attribute; on a path; with an unknown attribute besides | 1.1; 1.1; 1.0 | 1.9; 1.8; 1.9 |
| The write that widens an attribute and declares a path | 20 | 44 |
| A filter on the widened attribute, before and after the rewrite | 3.8; 1.1 | 27; 1.6 |
| A sort by it | 24; 1.0 | 834; 0.8 |
| A filter on the late path | 22; 1.1 | 548; 1.4 |
| The rewrite | 2 s, 5 MB | 20 s, 623 MB |

## What is left

- The rewrite copies whole segments, vectors included. Until it ends, a late path costs about 4 µs a row in each query, so
  in a namespace of millions of rows, declare it before you use it.
- A fraction in a filter on an `int` that has not widened yet still gets a 400.
- Across namespaces, an attribute that has widened in only some of them is a clash of types.
- The first version stored an explicit null as the JSON text `null`. The test against a plain model found it.
