# Under `legal`, a delete for `B.C.` took `sold to B. C sued`

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a tester of known issues
- **Test:** `a_write_relies_on_joined_letters_only_in_a_citation_or_if_it_asks_to` and `no_row_is_deleted_for_letters_that_may_only_be_neighbours` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

A write by filter changed rows whose letters only happened to be neighbours.

## Cause

The tokenizer indexes every reading, so that a search misses none. A write took the same rows.

## Fix

A write is refused if its effect on a row depends on joining any of that row's spaced letters, unless its filter has `"allow_joined": true`. Searches are as before.

The first fix guarded only up to four letters, and trusted a whole name with all its periods. So `sold to B. C. Smith sued` was still taken, also across a line break, and so was `A. B. O. U. T.` for `about`.
No rule on the next word helps: `U. S. Congress` has a capital there, and `to B. C. sued him` has none.

To refuse every joined reading would refuse ordinary use, so three stay sure:
- A citation, which is a whole name between two numbers: `15 U. S. C. § 78j`, `410 U. S. 113`. That is what the tokenizer is for. Two parties named by letters would have to stand between two numbers to pass for one.
- A word that a hyphen divides at a line's end, as every long PDF has. `re-` and `sign` on two lines is still taken for `resign`.
- Joins in the filter's own text. Whoever writes `B. C.` has asked for those letters.

## Cost

A write for `U.S.` that meets `U. S. v. Nixon` now gets a 400, which names the option. Under `legal`, every write's token filter is searched twice, and reads the rows that have one of its words joined.
