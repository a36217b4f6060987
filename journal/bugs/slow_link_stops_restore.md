# A restore never stored a large segment over a slow link

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes
- **Test:** `a_large_segment_is_restored_over_a_slow_link` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

At 3 MB/s, a restore had stored nothing of a segment of 90 MB after 100 s.

## Cause

An upload in parts went by a node's time limits, and not by the command's pacing. It was taken for hanging, and begun again, before its first four parts were through.

## Fix

It is paced like any other of a command's PUTs, and a part's last try has five minutes.

## What it costs

A large segment is uploaded alone unless the link carries more within two seconds. That was not measured. It left [parts that were sent three times](slow_link_restarts_upload.md).
