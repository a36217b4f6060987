# An excluded path was returned inside its `json` value

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester who followed the manual
- **Test:** `an_excluded_path_is_gone_at_every_depth` in `testing/simulation/tests/scenarios/dotted_names.rs`

## How it showed

With `"exclude_attributes": ["client.tax_id"]`, the reply had the whole of `client`.

## Cause

A path is returned only if it is named, so to exclude one changed nothing.

## Fix

The node that finishes the answer takes the part out of each value, in every array on its way, and under a key that has the dots in it too. The path need not be declared. All else keeps its text.

A refusal would have been shorter, but would have left the caller to fetch the secret and drop it. Doing it in the search would have left it to holders and parts, of which an older one would return it.

## Cost

Such a query parses each value that it returns once for each level of the path, on a query thread.
