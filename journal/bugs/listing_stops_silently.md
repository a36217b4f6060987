# A listing stopped at ten million keys as if it were whole

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the known issues
- **Test:** `a_listing_of_more_than_ten_million_keys_is_whole` in `crates/storage/src/list/tests.rs`

## How it showed

`verify` called a sound namespace with a long retained log damaged, since its segments were not listed.

## Cause

`list_between` took the first 10,000 pages, and reported success.

## Fix

It goes on to the end. What bounds it now is that a page which does not advance is an error.

## Cost

`verify` keeps every key in memory, however many there are.
