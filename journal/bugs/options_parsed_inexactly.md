# Options and constants with many digits are read slightly wrong

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_text_option_keeps_its_last_digit` in `crates/api/tests/wire/schemas.rs`

## How it showed

At `9fc89dfd`, namespaces with random schemas were exported and imported again. A `k3` of 1e-30 came back as 9.999999999999999e-31, which breaks T4 in [the list of promises](../../testing/promises.md).
Of 200 random numbers, the same 17 changed by one step as a `k1`, as a constant under `Max`, and as a weight. None changed as an attribute's value, a filter's operand or the origin of a `Dist`.

## Cause

These numbers go through serde_json, which [does not round correctly](../api.md) unless it has the feature `float_roundtrip`. The tools read a schema in the same way.

## Fix

The whole workspace has that feature. The test was expected to fail, and now passes. On real processes, none of the 200 numbers changes any more, and 60 exports imported back with the same schema.

## Cost

Reading such a number takes a little longer, which was not timed. Vectors and the values of attributes have their own parser. An option that an earlier build has rounded stays as it was stored.

## Attempts to break it

Someone else had `9fc89dfd` store 100 attributes with such options, and opened them with the fix. Their indexes stayed up to date. Sending the schema again worked, and so did going back to the old build.
