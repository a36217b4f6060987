# Keyword queries get a 409 after a change of text options

- **Status:** open
- **Harm:** lost service
- **Found by:** a reader of the documents
- **Test:** Expected to fail: `keyword_queries_go_on_while_a_change_of_options_awaits_its_index` in `crates/freshet/tests/cluster/text_index.rs`
- **Left:** All of it. Change a copy, and switch once that is indexed.

## How it showed

Once an attribute's options have changed, keyword queries are refused while over 100,000 rows await the new index.

## Cause

The new options hold at once, and analysing that many rows for each query would take the node's threads.

## Fix

None was tried. The old options could hold until the new index is whole.
