# Restarts kept a purge from ending if its namespace was deleted or filled meanwhile

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes
- **Test:** `a_purge_ends_under_restarts_though_its_name_is_deleted_and_used_again` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

With a restart every 25 s, such a purge was still running after 155 s.

## Cause

The next head kept the request, but not [its date](restarts_starve_purge.md). So each owner waited 40 s anew.

## Fix

The date stays with the request. A deletion renews it, since the purge then covers more rows.

## Cost

None.
