# The number 1, spelled with 700,000 zeros and an exponent, was stored as 0

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_number_too_long_to_be_read_exactly_is_refused` in `crates/api/tests/wire/values.rs`

## How it showed

It was accepted as a float, in an array, in a vector and in a filter. Each now gets a 400.

## Cause

Both parsers of floats stop reading an exponent at about 65,536, which is harmless unless the number has as many digits.

## Fix

A number of over 10,000 characters fits no type.

## Cost

That limit. The longest exact `f64` has about 1,100.

## Attempts to break it

The change was read, and nothing more was tried.
