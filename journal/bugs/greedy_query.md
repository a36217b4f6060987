# One query of about 100 bytes from a read-only key killed a node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `no_query_copies_one_value_until_the_node_is_full`, `a_reply_is_charged_for_the_names_in_its_rows`, `a_score_is_charged_for_each_of_its_terms_in_each_entry_of_the_tail` in `crates/freshet/tests/cluster/greedy/mod.rs`; `no_request_at_the_limits_is_deadly_beside_one_long_text` in `crates/freshet/tests/cluster/greedy/generated.rs`

## How it showed

With one stored row, a `group_by` or a `ContainsNear` took a node of 4 GiB past 8 GiB. Highlights and long names reached 2.2 and 3.7 GiB. All four are
now refused, at a peak of 0.8 GiB.

## Cause

A long key was copied into each of 10,000 groups, and each position was listed once for every phrase. Neither was counted. Nor were `Min` and `Max`,
the lists that highlights make, or the names and escapes in a reply. Generated requests and reading found more: each word of a phrase copied its positions, and each term of a score had a list in every segment and chunk.

## Fix

All of these now count their time and their memory. Memory that one row's test frees again is counted by a `Scratch`, so a scan of a million rows is
charged for its largest. A reply is charged as its text is written.

## Cost

`group_by` is now charged 16 bytes for each matching row and field, and `Attribute` in a score 8 for each row, so one over tens of millions of rows needs a node with that memory, or gets a 413.

## Attempts to break it

Its script passes on a release build. Fusions of up to 16 answers of 10,000 large rows, 48 queries with filters of 5 MB, and highlights in 24 MiB of combining marks left a node of 1 GiB under 400 MiB. An order by long strings killed it: see [order_by_long_strings](order_by_long_strings.md).
