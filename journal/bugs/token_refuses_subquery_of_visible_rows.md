# A token's query was refused a subquery of rows that it could see

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to calls and tokens
- **Test:** `a_subquery_of_lists_that_a_token_may_see_is_answered` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A token admitted mails by their thread's first mail, which is in its own thread. A query that selected threads by their subject got a 400, where the last release had answered it rightly. So did one of a reader's own folders, beside shared ones.

## Cause

[The guard against hidden lists](tokens_subquery_misses_hidden_lists.md) tells from the token's filter alone whether it hides them. No release had this.

## Fix

A subquery that can only admit rows is answered, from the rows that the token sees, if the token has another way to admit a list or selects `id`. One that leaves rows out is still refused, since there a hidden list would show a sealed document.

Refusing only if the subquery finds nothing would tell of no hidden row either. But it would refuse an honest empty answer, and one namespace could fail a query across many.

## Cost

Where such a token does hide its lists, that subquery finds none, as in the last release. The negated one is refused even where the lists can be seen.
