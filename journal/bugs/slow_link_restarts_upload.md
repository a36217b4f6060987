# Over a very slow link, a restore sent each part three times, and did not end

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of backups
- **Test:** `a_restore_sends_no_part_twice_over_a_slow_link` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

At 0.3 MB/s, a segment of 40 MB needs 134 s. Its restore had not ended after 470 s.

## Cause

A part's first two tries were given up after 4 and 10 s, but were still sent in full. Beside them, the third ran out of time too.

## Fix

In a restore, each try has the five minutes of the last.

## Cost

A part that really hangs holds a restore up for that long, even on a fast link, where it used to cost 4 s. Meanwhile its upload keeps one of the turns for large ones.
A tester of the fixes found this as `hung_part_stalls_restore`: after 120 s, the part had not been sent again. It costs only time.
