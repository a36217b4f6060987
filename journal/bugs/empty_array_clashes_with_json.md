# An empty array clashed with `json` across namespaces

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester who followed the manual
- **Test:** `a_query_across_namespaces_answers_as_their_union_does` in `testing/simulation/tests/scenarios/unions.rs`

## How it showed

One matter had had only `"parties": []`, and another a list of objects. A query that returned the attribute got a 400.

## Cause

The joint schema let an array with no type fit only other arrays, though a write lets it become `json`.

## Fix

It fits `json` too.

## Cost

None.
