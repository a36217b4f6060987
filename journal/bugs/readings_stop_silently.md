# Under `legal`, spaced initials are not found after very many others

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `spaced_initials_are_found_after_many_others` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

After 240 kB of spaced letters, `USC` did not find `U. S. C.`. The write had been accepted.

## Cause

A row cannot be split among an indexer's jobs, so the tokenizer stopped joining letters after 500,000 readings of one value. Nothing told the writer.

## Fix

A write of such a value gets a 413. That holds whatever its options are, since `legal` can be chosen later. So about 72,000 spaced capitals in one string are now refused. A value that an earlier release accepted stays as it was indexed.
