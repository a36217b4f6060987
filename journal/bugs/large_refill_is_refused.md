# Deferring repeats failed some calls that had worked

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes
- **Test:** `a_body_that_cannot_be_held_gets_a_429_and_a_refused_one_frees_its_memory`

## How it showed

With no fault, calls of the Python and TypeScript SDKs failed, after the fix of [runtime_copies_a_write](runtime_copies_a_write.md).

## Cause

| Script | Cause |
|---|---|
| `large_refill_is_refused` | A repeat that could not be held was refused, and its resend was ambiguous |
| `held_body_refuses_later_writes` | An answered body kept its memory from ordinary requests for a minute |
| `deferred_write_counts_twice` | A large write and its fetch both counted against the key's rate |
| `stop_awaits_fetch_on_closed_port` | A lone node waited 8 s for fetches that nobody could take |

## Fix

A body waits up to 10 s for room. After that, a repeat goes by its count, unless its runtime may copy it. So a late copy from a proxy is applied if it meets that.
Answered bodies stay for only 2 s if they take much memory. Only the fetch of a held body counts against the rate, which has no test but its script.
A lone node that stops holds no new body, and awaits fetches for a second while it still serves.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). A body that finds no room gets a 429, and its resend is deferred like any attempt.
