# `freshet embed` undid a change of the schema, or gave a row an old text's vector

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and models
- **Test:** `the_tool_undoes_no_change_that_comes_while_its_patch_is_at_the_model` in `crates/freshet/tests/cluster/embedding.rs`; `a_patch_that_embeds_a_stored_text_leaves_a_row_with_another_alone` in `crates/api/tests/wire/models.rs`

## How it showed

Its vector was dropped while it ran. It added that again, and exited with 0 with 512 of 1,280 rows unfilled. After an `"embed": null` it turned the
embedding on again, and gave an amended row its old text's vector. So did a patch that was in flight as the namespace was replaced
(*embed_gives_old_vector*).

## Cause

Each patch repeated the declaration. And it counted on a row with no vector not having had its text changed, which holds only while the one embedding
lasts.

## Fix

It declares once. Each patch names the vector's model, and sets the vector only if the row still has the text that was read, so neither the
namespace's life nor its schema's history matters. The tool ends only after a pass that finds nothing to do, and checks that the model still fills the
vector.

## Cost

One more pass over the rows that lack the vector, and one request less for each batch. The tool needs nodes of this release.
