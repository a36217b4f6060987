# A request that would lose part of itself is refused

## The problem

A review used Freshet as a newcomer would, with no fault, and got a 200 followed by a loss, a leak or a wrong answer in seven ways. The reference mentioned nearly all of them,
so no test or list of bugs did. The rule is now: do what was meant where that is clear, else refuse, or say in the reply that it is cut.

## A schema before any row

| Option | Why not |
|---|---|
| Always refuse | A full schema is a plain request to create the namespace |
| Always create, with a `uint` id and no vector | Both are fixed for good. The rows that follow would be refused until the namespace was deleted |
| Create if the id is declared, and a vector too if a metric is given; else refuse | Built first (`be8b199a`). It refuses the commonest set-up call, and a delete from a client that sends its schema with every write. It still applies until `format-5` is on |
| **Leave the id, the vectors and their metric unsettled until the first upsert** | Chosen |

I first rejected the last, since every index assumes the id's type and the vectors. But no index needs them while nothing is stored, so one rule makes the stand-ins safe: until the first upsert,
a write's patches and deletes are checked and then dropped. That holds for a declared id too, or a segment of tombstones would lack the vector that comes later.
A missing namespace is now bound as a blank unsettled one, so a first write and a first upsert take the same code.

One assumption did break. A search took every chunk of the tail to have each vector that is not nullable, and numbered its results so. The empty chunk of the schema's own entry would have shifted
every result to the chunk before. A search now skips the empty chunks at the start of the tail.

## An empty array before any other

| Option | Why not |
|---|---|
| Refuse | `tags: []` in a first document is common, and such a program has always worked |
| Take it for `[]string` | No new format, but a list of numbers that follows is refused for good |
| **Keep it under `[]unknown`, until an element or a declaration settles the type** | Chosen |

I expected the last to reach into every index, since a type never changes. It reaches none: rows tag each element, and a column with no values is the same for every type.
Only an older node could go wrong, by storing strings under the stand-in type, so it needs `format-5`. Until that is on, the write is refused.

## An integer for a float

To demand that the float equal the integer would refuse honest clients: JavaScript writes the float 2^60 as `1152921504606847000`. So an integer is taken if it is the float's exact value, or its shortest spelling.
The rule covers declared floats and operands too, since a later write cannot tell a declared type from an inferred one.

## What was left, on rereading the documents

| Caveat | Why it stays |
|---|---|
| A `datetime` is cut to milliseconds, and an `f16` is rounded | Neither type is ever inferred, so the client chose that precision. Python writes every time with microseconds, so a refusal would stop nearly all of its programs |
| A `Fuzzy` text under every `min_query_chars` matches nothing, in a query and not under `Not` | That is what the option is for: a search box must not fail at its first letter |
| `exclude_attributes` takes unknown names | The attribute may not have had a value yet |
| `distance_metric` in a write to a namespace with no vectors | LangChain always sends it. The write that adds a vector must give it again, or is refused |
| `eventual`, `recall_target`, `disable_backpressure`, `sharding` | Each gets at least the guarantee that it asks for, or a 429 |
| A patch of an unknown id, or a row that fails its condition, is skipped | The reply counts the rows |
| A sum of floats beyond 1.8e308 stops there | JSON has no infinity. The reference now says so |
