# A later page got a 413 where the first had passed

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to times, pages and failures
- **Test:** `a_later_page_is_answered_though_the_rows_before_it_would_not_fit` in `crates/freshet/tests/cluster/greedy/multiplied.rs`

## How it showed

After a plain search of 1,600 ids, a page of ten rows with their bodies was refused for its size.

## Cause

[A later page](../first-pages.md) reads its ranking from the start, with all the attributes that it asks for. No release had this.

## Fix

If that does not fit, the page is read by itself, from the true ranking.

## Cost

Such a page can repeat a row, as in the last release. One that does fit still reads the attributes of the rows before it. Reading only their ids would take a second step in the same snapshot, which was not attempted.
