# A negative overflow beside a small part shifted every later page

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and imports
- **Test:** `a_negative_overflow_beside_a_small_part_shifts_no_page` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

A score was twice an attribute plus a filter, and at least 0. One row's attribute was the least float. The first page got a 400, and each later page a 200 with rows that were one place off. `f7ab0146` gave the right pages.

## Cause

[An overflow that may have come back](curve_hides_overflow.md) ranks first, and a sum takes it for one beside any part of the other sign. But a later page had its first row checked only if the sum had two vast parts.

## Fix

It is checked for every sum of several parts that can overflow. The test was seen to fail without that.

## Cost

A page by `offset` is searched twice if its score adds anything to an attribute whose weight is over 1. All pages of the ranking above get a 400.
