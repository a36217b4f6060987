# Under `legal`, spaced initials are not found after very many others

- **Status:** open
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `spaced_initials_are_found_after_many_others` in `crates/freshet/tests/cluster/text_edges.rs`
- **Left:** all of it

## How it showed

After 240 kB of spaced letters, `USC` did not find `U. S. C.`. The write had been accepted.

## Cause

It has not been examined.

## Fix

None has been tried.
