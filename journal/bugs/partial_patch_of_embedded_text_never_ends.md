# A partial patch of an embedded text never ended

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of the design
- **Test:** `a_partial_patch_that_embeds_comes_to_an_end` in `crates/freshet/tests/cluster/embedding.rs`; `a_partial_patch_of_an_embedded_text_passes_over_the_rows_that_it_has_done` in `crates/api/tests/wire/models.rs`

## How it showed

A client set the text of 4,000 rows to `[redacted]`. Each call patched the same 2,165, and said that rows remained.

## Cause

Binding adds the model's vector to the patch, and a patch with a vector passed every row as one that it might change. The guard against that took a
difference in the sixth decimal for progress.

## Fix

A bound patch says which vectors were made of its own text, and for those the text decides. The guard takes an embedded vector that has moved by under
1% of its length for the same, so a patch of `["Embed", text]` gets the 400 that any patch of a vector gets.

## Cost

A partial patch passes over a row that has the text already, with a vector of its own. A whole patch would replace that vector.
