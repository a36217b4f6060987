# Behind a proxy, the late twin of a refused change with neither header could be applied

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of resends
- **Test:** `only_a_probe_stops_the_abandoned_twin_of_a_refused_deletion`, `a_live_client_with_no_header_is_never_refused_directly_or_through_a_proxy`

## How it showed

A change's first attempt was delayed, and a hold refused its resend. Once the hold was lifted, the first attempt arrived and was applied.

## Cause

The repeat of a refused change is applied if it undoes nothing and its connection passes a probe. A proxy's connection always does.

## Fix

If a request shows that it came through a proxy, its repeat gets a 409 once any other change of that namespace has been answered, even a deletion that found nothing (twin_is_applied_once_quota_has_room). The signs are HTTP/1.0, `Forwarded`, `Via`, `X-Forwarded-*`, `X-Real-IP`, `X-Envoy-*` and `CDN-Loop`.
So such a client needs a key to repeat a change after it has lifted the hold.

The opposite mistake was fixed with it. A write that its quota had refused got a 409 after other rows were deleted to make room. An owner now remembers which rows have changed since a refusal, for up to 100,000 rows, and applies a repeat that writes none of them.

A refused write can be repeated if other rows alone have changed, but not through such a proxy. A tester showed that its
twin could otherwise follow a deletion by filter (twin_refused_by_quota_is_applied).

## Why no node can fix the rest

Take two histories. In one, a client's deletion is refused, it lifts the hold, and it deletes again. In the other, a relay holds a client's first attempt, passes on the resend and the lifting, and then sends what it held.
The relay copies bytes, chooses its own times, and answers a probe with its own socket, so the node's input is the same in both. Nor can the node ask for more: a plain client follows no redirect and repeats nothing.
So it applies both or neither. The first is a repeat that undoes nothing, which [is promised to work](../../docs/api/resends.md).
In the second, the call takes effect once, by the one attempt that had got no answer.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). A twin whose client has hung up is dropped. One whose hang-up a proxy hides cannot be told from a new call, so the promise is withdrawn, and the manual states that as its one unknown outcome.

## With sealed calls

A refusal leaves a receipt too, so such a twin gets the 307 of [plain_resend](plain_resend.md) if it shows a proxy. What is left is listed there.
