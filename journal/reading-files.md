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

Of the 22 files, 17 are now read rightly and 5 are refused with their cause.

Three samples (CSV, JSON lines and a JSON array) were then rewritten in 156 ways, as people and spreadsheets save files. No value was misread, and no number became text.
A spreadsheet's serial number for a date stays an integer, and an undeclared date stays a string. These are still refused with their line, though their meaning is plain:
a line of only spaces, a first line `sep=;`, and `1.25E+03` in a column that is not declared.

The first version left PostgreSQL's `t` and `{a,b}` as strings unless they were declared, which is the same fault again. But `f` is also a sex, so only a column with both letters and nothing else is a `bool`.

Six samples were later rewritten in 303 ways. Again no value changed, but two kinds of refusal named no cause. JSON with `NaN`, a comment or bare carriage returns got only a position, and [a `.tsv` with commas](bugs/tsv_with_commas.md) was said to lack a vector.
