# A revoked key could read and delete for two hours, by sending its body slowly

- **Status:** fixed
- **Harm:** security
- **Test:** `a_request_whose_key_is_revoked_while_its_body_arrives_is_refused` in `crates/freshet/tests/cluster/revocation.rs`

## How it showed

A client sent the headers of a query and of a deletion, and trickled white space. Both got a 200, 40 s after the key had first got a 401. The case now passes.

## Cause

The key was checked only before the body was read.

## Fix

It is checked again once the body has arrived, and the request goes on with the rights that the key has then.

## Cost

One more hash of the key, and one more parse of the path, for each request.

## What failed

Nothing else was tried.

## Attempts to break it

Nothing was tried beyond that case.
On a release build from before these attempts, the case that first showed it passes.
