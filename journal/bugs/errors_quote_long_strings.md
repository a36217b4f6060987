# The error about a long string took twelve times its size, and killed a node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_long_string_is_charged_for_the_error_that_may_quote_it` in `crates/api/tests/wire/charges.rs`

## How it showed

A write gave 40 MB of the byte 0x7f where a boolean belongs, in 40 KB of gzip. It took a node of 1 GiB to 548 MiB, and six keys at once killed it.

## Cause

The JSON parser quotes a string that it did not expect, with escapes of six bytes for each such byte. That message was then copied whole in order to be shortened. Nothing was charged for either.

## Fix

While a body is parsed, it is charged for twice the quoted size of its longest string, if that has over 256 KiB. A message is shortened without a copy.

## Cost

A body of over 256 KiB is scanned once more, and one with a very long string needs twice that string's size more for a moment. An error about such a string can be a 413 where it was a 422.

## Attempts to break it

The test fails with the fix undone. The first case now gets a 413, and six at once took the node to 288 MiB.
