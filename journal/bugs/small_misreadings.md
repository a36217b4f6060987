# A few rare values are read inconsistently

- **Status:** open
- **Harm:** wrong answer
- **Found by:** [readers of the code](../leads-of-wrong-answers.md)
- **Test:** Expected to fail: `a_path_of_integers_takes_both_zeros_or_neither` in `testing/simulation/tests/scenarios/dotted_names.rs`
- **Left:** All three, of which the test has the first.

## How it showed

- A path of type `int` is 0 for `-0.0`, and null for `0.0`.
- An import that is resumed with `--skip` does not notice that its namespace was restored meanwhile.
- Under `legal`, a row that `BM25` finds by spaced letters can have no highlight.

## Cause

Zero has several special cases, `--skip` does not compare the `life_id`, and the highlight's cause was not traced.

## Fix

None was tried.
