# Over a narrow link a backup stored nothing, or lost its lock

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of backups
- **Test:** `a_backup_over_a_narrow_link_only_takes_longer` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

At 0.25 MB/s, all of 40 small namespaces failed (`narrow_link_backs_up_nothing`). At 1 MB/s, renewals were 16 s apart, and a second command took the lock (`narrow_link_loses_the_lock`).

## Cause

Hundreds of requests shared the link, seemed to hang, and were resent. A failed pass lowered the memory allowed, which was far above what was in flight.

## Fix

A command keeps as much in flight as ends within two seconds, and hedges nothing (`pacing.rs`). A time limit doubles when it is reached.

## What failed

Pacing only the uploads. The reads of the cluster's segments then filled the same link, and the script still failed.

## What it costs

A command starts with 256 KiB in flight, and doubles that each round trip. A request that hangs is resent only after ten seconds or more.
A restore's segments of 32 MiB or more are still sent as a node sends them, unpaced.

It was tested [without the fix](../tests-without-their-fixes.md) too.
