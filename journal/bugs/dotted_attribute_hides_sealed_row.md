# A patch of `meta.sealed` made a token show a sealed row, and a delete take it

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester who followed the manual
- **Test:** `no_write_makes_an_attribute_whose_name_leads_into_json` and `a_namespace_that_has_such_a_name_keeps_its_values_but_tests_none` in `testing/simulation/tests/scenarios/dotted_names.rs`

## How it showed

Rows had `"meta": {"sealed": true}`. A patch of `meta.sealed` made an ordinary attribute of that name. `["meta.sealed", "NotEq", true]`, which had been refused, then passed the sealed row.

## Cause

Only the joint schema of several namespaces knew that a name can lead into a `json` value.

## Fix

`nesting.rs` has the rule for every schema. A write that would make such a name is refused, from either side, and so is any patch of one. Where a namespace has one already, the binder refuses to filter, sort, score or aggregate by it.

At first every write was to refuse the pair. Then an export of such a namespace could not have been imported. So one write may declare both as new, which gains nobody a filter.

## Cost

A namespace that has both on purpose must move the ordinary attribute to another name to filter by it. A name with no dot pays one scan of its own bytes.
