# A hold that could not be read failed every query by its prefix

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of keys
- **Test:** `a_prefix_leaves_out_a_hold_under_a_revoked_key_but_no_other_namespace` in `crates/freshet/tests/cluster/refused_keys.rs`

## How it showed

A namespace was moved to a new key, and the old key was revoked. A hold under the old key then gave every query by that
prefix a 424, although a prefix leaves holds out.

## Cause

The owner asked whether a namespace is a hold only once it had its snapshot.

## Fix

If a namespace is under a refused key, damaged or set aside, its owner looks for the mark of a hold in its head, with the
usual proof of freshness.

A hold with no mark still fails the query: a branch that was locked later, one that was lifted and locked again, or one
from before `format-7`. Those are holds only while they are unwritten. The head's stamps leave out the log, so judging by
them would silently drop a written namespace from the answer.

## Cost

None.
