# Reading the files that people have

A review imported 22 small files as pandas, PostgreSQL and spreadsheets write them. Several went in with wrong types and were called a success, and most of the others were refused without a cause.
A type never changes, so each such mistake means loading again.

## The rule

Read what has one meaning. Stop at what has two, and name the line, the value and the flag. Text is no longer the silent fallback.

| Question | Chosen | Rejected |
|---|---|---|
| `n/a` among numbers | Stop; `--null` names it | Taking a list of such words for null, as pandas does. `NA` is also Namibia |
| When is a mixed column text? | When plain text outnumbers the values. Words for "missing" count for neither side | Stopping at any mixture, which refuses titles because of `1984`. A plain majority, which lets a sparse column of numbers with many `n/a` become text |
| `1,250` and `$12` | Stop | Reading them: `1,250` has two values |
| Spaces after commas | Stop; `--trim` is the CSV library's option | Always trimming, which changes text |
| Which column is the vector? | With `--metric`, the first row's only list of floats. Every row must have the vector, so one row is enough, and a pipe works | A list of likely names |
| The separator | The first usual one that splits the header. A wrong choice shows as rows of unequal length | Statistics over the rows |
| Encodings | UTF-8, or a message that says so | Detection |
| `--dry-run` | The node's own parsing and binding, run in the tool | A second inference in the tool, which could disagree with the node's |

All the CSV files of an import are surveyed together before a row is sent, so that a fraction in the last file makes the column a `float`.

## Checks

VARIANTS
