# Dropping a vector, and editing arrays

A review built a legal search application from the documents. It could add a new model's vector, but every upsert needed the old one for ever. And to take someone off a matter, it had to read and rewrite every access list.

## Dropping a vector

| Option | |
|---|---|
| Make the old vector nullable, and clear it | Older segments lack its hidden attribute. Every row would be patched, and would still store a stand-in as large |
| Renumber the others | Every log entry and segment would have to say which numbering it has |
| **Keep its number, and leave a gap** | As for attributes, so the same rewriting removes the bytes |

Only a dropped vector leaves a gap in a segment's list of indexes. So indexers need not know of `format-6`: refusing the drop is enough.
The first vector that is left then orders the rows, so the new model is searched without a mapping.

On a real cluster with a grace of 2 s, the dropped numbers of 12,000 rows had left the bucket, and a branch, within 16 s. Searches of the new vector were right throughout.

A required vector goes from needed to refused in one step. Writers therefore send the drop with each write that leaves it out, and an older writer gets a 400 from then on.

## Editing arrays

`$add` and `$remove` are resolved in the log's order, like any patch, so no format changed. `$add` appends only what is lacking. A plain append would have been the first patch that does harm when it is applied twice.

## What was left as it is

The specification answers the warm hint with 202. Ours has always been described as 200, and the Python and Rust SDKs take any success, so a change could only break programs.
