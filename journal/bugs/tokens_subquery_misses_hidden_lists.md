# Under a token, `NotIn` of a subquery returned a sealed document

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester who followed the manual
- **Test:** `a_subquery_of_the_lists_that_a_token_hides_is_refused_and_not_taken_for_empty` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A token had the recipe's filter, which admits chunks through their documents' lists. `["doc", "NotIn", {"$select": "of", "filters": ["sealed", "Eq", true]}]` left a sealed document out under the key, and returned it under the token. Repeating the token's own filter in the query found nothing.

## Cause

A subquery sees only what its token does, and the lists do not pass a filter that is about chunks.

## Fix

A subquery that compares the same two attributes as one in the token's filter gets a 400, unless that filter also admits the lists. The error names both remedies. The token's own test may be repeated, and is simply true. [The options](../envelopes.md#subqueries-of-hidden-rows) say why the rows are not shown to it.

## Cost

Such queries were answered before, wrongly. A row that a plain filter hides still counts for nothing in a subquery, since anything else would tell of it.
