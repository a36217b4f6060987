# Behind a proxy, the late twin of a refused change with neither header could be applied

- **Status:** partly fixed
- **Harm:** lost data
- **Found by:** an independent tester of resends
- **Workaround:** Send an `Idempotency-Key`.
- **Test:** `behind_a_proxy_the_twin_of_a_refused_change_is_refused_after_the_hold_is_lifted`, `a_refused_write_can_be_repeated_unless_its_own_rows_have_changed` in `testing/simulation/tests/scenarios/repeats.rs`
- **Left:** Behind a proxy that adds no header, such a twin is still applied after the hold is lifted, if it undoes no later change. Have the proxy add `X-Forwarded-For`, or send an `Idempotency-Key`. `the_twin_of_a_refused_change_is_refused_behind_a_proxy_that_leaves_no_sign` is expected to fail.

## How it showed

A change's first attempt was delayed, and a hold refused its resend. Once the hold was lifted, the first attempt arrived and was applied.

## Cause

The repeat of a refused change is applied if it undoes nothing and its connection passes a probe. A proxy's connection always does.

## Fix

If a request shows that it came through a proxy, its repeat gets a 409 once the settings have changed. The signs are HTTP/1.0, `Forwarded`, `Via`, `X-Forwarded-For`, `X-Forwarded-Proto` and `X-Real-IP`.
So such a client needs a key to repeat a change after it has lifted the hold.

With no sign, a node receives the same as from a client that lifts the hold and repeats its change on purpose. That undoes nothing, and must work.

The opposite mistake was fixed with it. A write that its quota had refused got a 409 after other rows were deleted to make room. An owner now remembers which rows have changed since a refusal, for up to 100,000 rows, and applies a repeat that writes none of them.

A refused write can be repeated if other rows alone have changed, but not through such a proxy. A tester showed that its
twin could otherwise follow a deletion by filter (twin_refused_by_quota_is_applied).
