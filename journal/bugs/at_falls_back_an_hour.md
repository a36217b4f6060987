# `restore --at` silently took a backup from up to an hour earlier

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_time_whose_interim_backup_has_expired_is_refused` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

It was given the very time of a backup with 1,000 rows. Once that had expired, it restored the hour's first, with one row, and exited with 0.

## Cause

A following backup said that each catalog `follows` the last lasting one, so no gap showed where the others had been.

## Fix

It names the last of any kind. The refusal gives the two times to choose from.

Catalogs that were saved before this fix still hide their gaps. They are known by a `began` that equals their `until`, and one that comes over 30 s after the catalog before it counts as following a gap.

## Cost

To restore from over ten minutes ago, the operator must give an hourly backup's exact time.
