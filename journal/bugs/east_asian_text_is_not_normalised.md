# Decomposed Korean, full-width letters and half-width kana matched only themselves

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent review of the manual's caveats
- **Test:** `east_asian_text_is_normalised_once_that_is_declared_and_before_it_is_indexed_again` in `testing/simulation/tests/scenarios/conditions.rs`

## How it showed

Under `kuromoji`, `smartcn` and `nori`, `API` did not find `ＡＰＩ`, and no particle was split off decomposed Korean.

## Cause

Those tokenizers split a text as it was stored.

## Fix

They first give its characters one form, as `legal` does. Highlights still point into the stored text.

That changes an index, so the schema says whether an attribute does it. A declaration of `full_text_search` turns it on once `format-9` is on. The old index then answers for the rows whose words are the same, until it has been rebuilt.

Two simpler ways were rejected. With a new version of the tokenizer alone, a node that is rolled back could not use the new indexes, and would give 409s. With a new revision it would use them, and miss the full-width words that it had found before.

## Cost

An attribute from before needs one declaration. Until then, a query across old and new namespaces is refused if normalising changes the words that it scores, since their counts could not be added up.
Indexing such text takes one more pass over it, which was not measured.
