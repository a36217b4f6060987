# With a backlog limit over 4 GiB, an acknowledged write could never be read back

- **Status:** fixed
- **Harm:** lost data
- **Test:** `no_backlog_limit_lets_a_batch_outgrow_a_log_entry` in `crates/namespace/src/owner/backlog.rs`

## How it showed

A `patch_by_filter` of 100 KB that touched 43,500 rows got a 200. After a restart its entry had a valid checksum and could not be decoded, so the
namespace answered 500, and the writes after it were lost too. That patch now gets a 413.

## Cause

An entry's rows are one MessagePack string, and the library cuts a string's length to 32 bits unchecked.

## Fix

One write may add at most 1 GiB to the backlog, whatever `--backlog-limit` is, and a partial by-filter write stops at half of that. Encoding also
fails past 4 GiB, so that no such entry can be sent.

## Cost

A new limit, which only a node with `--backlog-limit` over 1 GiB can meet.

## Attempts to break it

Its script passes on a release build. Nothing else was tried.
