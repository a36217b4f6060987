# A following backup did not notice an erasure during its own outage

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_following_backup_begins_again_if_a_name_was_erased_while_it_could_not_reach_the_archive` in `testing/simulation/tests/scenarios/backup_histories.rs`

## How it showed

While it could not reach the archive, `backups erase` removed a name that was still in use. It then went on without that namespace, at a healthy lag.

## Cause

It took the lock again without the ordinary backup that it begins with for just this reason.

## Fix

It begins again unless the latest catalog is its own, with as many lines as it gave that. To do so after every outage would have cost a whole backup each time.

## Cost

None in ordinary use.
