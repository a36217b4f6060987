# An expired session token did not stop a process at its start

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_process_whose_session_token_has_expired_exits_at_its_start` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

The process waited for a minute, where the guide promises an exit within about five seconds.

## Cause

S3 sends `ExpiredToken` and `InvalidToken` with a 400, and only 401 and 403 counted.

## Fix

The code in the reply counts too. A missing bucket and a wrong region are named as such. A process still waits a minute for a missing bucket, which may be being made.

## Cost

None.
