# A bare number in a `json` attribute is rounded to a float

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_json_number_comes_back_as_written_wherever_it_stands` in `crates/api/tests/wire/values.rs`

## How it showed

`0.1234567890123456789012` came back as `0.12345678901234568`, both alone and in the array `["a", …]`.

## Cause

A write is parsed before its types are known. Only objects, nested arrays and arrays of numbers keep their text, so `Literal::to_json` gets a float.

## Fix

A row's number keeps its text too, unless it is so short and plain that a float gives back the same characters.

## Cost

One allocation and a second parse for each such cell, which includes the 17 digits that Python prints. Vectors and other arrays of numbers were kept as text already.
