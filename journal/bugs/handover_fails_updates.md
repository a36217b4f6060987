# An orderly stop failed updates of schemas and of settings with "outcome unknown"

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_orderly_stop_fails_no_update_of_a_schema_or_of_settings` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

Without a lease, about 12 of 1,900 updates failed in three stops. The case now passes.

## Cause

The reply was read back after the update, under a second proof. A handover that began meanwhile failed that read.

## Fix

The reply is taken from the owner's state with no second proof, since any state after the commit was current at some moment of the request. A replica that stops keeps a summary of its last state for this.

## Cost

None. Without a lease, each update is a round trip faster.

## Attempts to break it

The case that showed it passes on a release build.
