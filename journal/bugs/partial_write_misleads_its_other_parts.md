# A partial write said that it was done, or misled the conditions and upserts beside it

- **Status:** fixed
- **Harm:** lost data
- **Found by:** two independent testers, of clients' records and of the SDKs
- **Test:** `a_partial_write_whose_repeats_could_go_wrong_is_refused_before_its_first_part` and `a_partial_write_may_have_upserts_and_a_condition_that_it_does_not_disturb` in `testing/simulation/tests/scenarios/partial_writes.rs`

## How it showed

All with plain use, and only 200s:

- `partial_delete_says_done`: beside a partial patch, a delete left 137,856 of 400,000 rows, and said that none remained.
- `partial_patch_misleads_conditions`: a conditional delete took a row that the patch beside it had yet to mark as held.
- `partial_patch_beside_upserts`: a repeat patched the write's own new row, or never got past its upserts.
- `partial_write_trips_its_own_condition`: the repeat got the 409 that the recipe for versions takes for "done".

## Cause

The patch reset the delete's flag, which the rule against having both filters reads. That rule was a list of the cases that had been met so far, and lacked conditions, upserts and `write_condition`.

## Fix

One file says what a partial write may have. A delete that is left partial is judged before any patch runs.

Both testers proposed to refuse every partial write with upserts or a condition. That would refuse the usual replacement of a large document, which works. So upserts are refused only if the filter matches over half as many as one part takes, and a `write_condition` only once the write has written a row that fails it. That last can be at a later part.

## Cost

A partial patch beside a condition on listed rows now gets a 400, even if the two concern different attributes.
