# Options and constants with many digits are read slightly wrong

- **Status:** open
- **Harm:** broken promise
- **Test:** `a_text_option_keeps_its_last_digit` in `crates/api/tests/wire/schemas.rs`
- **Left:** A number with 16 or 17 digits, or a large exponent, can change in its last digit if it is a text's `k1`, `b` or `k3`, a constant in a score, or a weight of a fusion. An export with such an option can import back with another. The values of attributes and the operands of filters are exact. `a_text_option_keeps_its_last_digit` is expected to fail.

## How it showed

At `9fc89dfd`, namespaces with random schemas were exported and imported again. A `k3` of 1e-30 came back as 9.999999999999999e-31, which breaks T4 in [the list of promises](../../docs/promises.md).
Of 200 random numbers, the same 17 changed by one step as a `k1`, as a constant under `Max`, and as a weight. None changed as an attribute's value, a filter's operand or the origin of a `Dist`.

## Cause

These numbers go through serde_json, which [does not round correctly](../api.md) unless it has the feature `float_roundtrip`. The tools read a schema in the same way.

## Fix

None has been tried. That feature is the likely one.
