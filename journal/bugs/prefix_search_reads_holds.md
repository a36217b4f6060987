# A search by prefix showed the rows of legal holds

- **Status:** fixed
- **Harm:** security
- **Test:** `a_prefix_leaves_out_legal_holds_but_not_what_is_merely_read_only` in `crates/freshet/tests/cluster/access.rs`

## How it showed

An independent tester who followed the recipes found it. A hold was placed under a client's prefix. A search by that
prefix then returned a deleted row, and showed another to a reader who had been taken off it.

## Cause

A prefix selected every name that a listing showed, and a tenant can name a hold only under its own prefix.

## Fix

In a query by prefix, a hold counts as missing. Its owner decides that from the snapshot's own head. A copy or branch
that is made read-only is marked, under `format-7`. An unmarked read-only branch counts too if it has never been
written, which covers the holds of older builds.

It left [some holes](prefix_still_reads_some_holds.md), and [polls, tokens and exports](alerts_search_legal_holds.md).

## Cost

A hold is still opened, and counts towards the 1,000 names. An owner of an older build still searches it. A read-only
copy that an older build made cannot be told from a closed matter, and is searched.
