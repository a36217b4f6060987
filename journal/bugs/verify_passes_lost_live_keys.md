# `verify` passed a namespace that listings left out

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the operator's tools
- **Test:** `the_loss_of_both_live_keys_fails_the_check_until_they_are_put_back` in `crates/freshet/tests/cluster/verify.rs`

## How it showed

Both of its empty objects under `live/` were lost, among 1,300 deleted names. Listings, searches and exports by prefix left it out, and `verify` called it sound.

## Cause

`verify` never looked for them.

## Fix

It calls the loss of both damage, and names the empty objects to put back. Otherwise the cluster still stores them again only in its daily mending.

## Cost

One read for each namespace.
