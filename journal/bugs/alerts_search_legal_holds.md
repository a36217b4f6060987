# The recipe for alerts searched legal holds, and so did a token for a prefix

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester who followed the manual
- **Test:** `a_poll_lists_a_legal_hold_only_if_it_asks_for_holds` in `testing/simulation/tests/scenarios/across.rs`, and `a_token_reaches_a_legal_hold_only_if_its_maker_named_it` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A reader who had been taken off a matter got its hold's rows in his next alert, a deleted one among them. A token for a prefix reached any hold whose name its holder gave. And one matter that lacked an attribute of the condition gave every poll a 400.

## Cause

[The first fix](prefix_search_reads_holds.md) covered only a query by prefix. A new hold is a changed namespace, and all its rows count as just written.

## Fix

A listing with `changed_since` leaves holds out, unless it has `include=holds`. Mending only the recipe would have left every copy of it open. A page is never empty for that, since the SDKs would stop there. A token for a prefix finds a hold missing, as a query by prefix does. The recipe takes unknown attributes for null.

## Cost

A poll reads one more head for each name that it lists. Whoever mirrors namespaces by polls adds `include=holds`, and a reviewer of a hold needs a token with `namespace`. While a cluster is being upgraded, a token for a prefix can still name a hold in a query to one namespace, as it can at every older node.

## Holds that are exported

A hold that was exported and imported became merely read-only, since no reply said that it was a hold and no call could
make it one. Now its metadata has `hold`, `export --to` keeps that, and `import --all` sets it with `read_only`. See
`a_hold_that_is_exported_and_imported_is_still_left_out_by_a_prefix`. Until its last row is in, it is an ordinary
namespace. Nothing stored tells a read-only copy from before `format-7` from a closed matter, so its owner must mark it.
