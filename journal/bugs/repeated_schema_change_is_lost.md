# A change of the schema got a 200 and did nothing, if it had lately been refused

- **Status:** fixed
- **Harm:** lost data
- **Found by:** fresh seeds of the simulation: 10000001799510520096, and those that end in 265, 725 and 744
- **Test:** `a_live_client_with_no_header_is_never_refused_directly_or_through_a_proxy`

## How it showed

A hold refused the drop of an attribute, which had neither a key nor a count. The hold was lifted, a row was written, and the drop was sent again. It got a 200, and the attribute stayed.
About one in 200 of the stewards' seeds showed it, and none of the 200 that CI ran.

## Cause

A refused request may be repeated if none of its own rows has changed since. But a possible repeat that wrote no rows was taken to change nothing, whatever it did to the schema.
A drop also passed for touching no rows, so beside an upsert its late twin would have removed newer values.

## Fix

Only a write that keeps the schema can count as changing nothing. A drop changes every row, so its repeat gets the 409 once any has changed.

## Cost

Such a drop needs an `Idempotency-Key`, or five minutes' wait.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). The code that had this bug is gone, and a live client's repeat is applied.
