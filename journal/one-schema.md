# One schema says what a value means

Some twenty bugs had one cause: each user of a schema worked out for itself what a vector, a metric or a model is. The metric had three homes
in a node, and the tools kept declarations as raw JSON, with tests of their own that predated multi-vectors and embeddings.

## The metric

| Option | Outcome |
|---|---|
| One stored field, and no copy in each vector | Lost. Older builds read the copies, so they must stay while a rollback is possible, and an older owner would leave the field stale |
| Keep `given_metric` binding after the first upsert | Lost. A namespace with no vectors has always taken any metric with each write, and clients that always send one would begin to get a 400 |
| One reader, `Schema::metric`, and one writer, `give_metric`, over the stored copies | Chosen. A dropped multi-vector keeps its copy, which older builds find too |

A namespace that has had no vector keeps the last metric given only as the default for its first. The metadata does not show that, so an export lacks it.

An `embed` before any row had the same mistake as a multi-vector, which nobody had reported. To leave the metric unset there would have been simplest,
but an older owner then refuses a first upsert that names none. So the default is stored as before, with a mark that a write may still replace it.

## A row that is read and written back

| Option | Outcome |
|---|---|
| Leave embedded vectors out of `include_attributes: true` | Lost. It is the only complete cure, but every older `freshet export` would lose those vectors in silence |
| Embed the new text in place of the repeated vector | Our first choice, and wrong. The stored vector is then the new one, so the same object, saved a second time, passes for a row with its own vector, and the old text's is back |
| Refuse a changed text beside the stored vector | Refuses too much. A model gives the same vector for texts that differ past what it reads, so an export could not be imported over such a row |
| Refuse that, unless the model agrees | Chosen. The model is asked only for such a row |

## No vector, and the stored text

A null in an upsert cannot mean "no vector", since writers by columns send it for each row to embed. So that is `["Embed", null]`.

`freshet embed` needs a patch that holds only for the text that it read. A condition on the namespace's life misses an embedding that is ended and begun
again. One on `$written_at` misses older rows and restored ones. One that lists each id with its text can pass the size of a filter. To repeat the text in
the patch has every other model embed it again. So the cell itself says so, and the patch compares the texts as it is applied.

A patch that declares nothing, sent to a namespace that has replaced the first, would make an attribute of strings out of that cell. So it declares the
vector's `model` and no type, which can add nothing, and is refused unless the vector is there.

## The tools

They now ask the node's parser what a declaration means, and have the node's binder infer the types that several namespaces share.

We meant to bind every batch in the tool too, as `--dry-run` does. That was not built. The node takes [550 µs to parse a row](api.md) with 768 numbers,
and an import has one thread for reading, so by that figure it would be held to under 2,000 such rows a second. It would also have replaced little:
what is left of `import/types.rs` looks for values that a node accepts and changes, such as a time that it cuts, and names their rows.
