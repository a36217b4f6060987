# Three small promises no longer hold to the letter, as the cost of worse bugs' fixes

- **Status:** open
- **Harm:** broken promise
- **Test:** Expected to fail: `a_namespace_that_has_been_idle_for_hours_takes_no_request`, `a_deleted_namespace_leaves_no_floor` in `testing/simulation/tests/scenarios/given_up.rs`
- **Left:** An idle namespace costs a few reads a day, a deleted one leaves a small floor and another tiny object beside its empty head, and in an upgraded cluster a request to an unused name lists the bucket. The first query to each open namespace after a pause reads its head. After an outage that is so only without sponsors, as `the_end_of_an_outage_has_no_head_read` shows.

## How it showed

By comparing the README and the guarantees with those of `2dae3d4`, against [the list of promises](../../testing/promises.md).

## Cause

| Id | The promise | What happens now | Since the fix of |
|---|---|---|---|
| N10 | An idle namespace takes no requests. | The search for strays lists its objects every half hour, and reads its head and floor about twice a day. | [late_put_stays](late_put_stays.md) |
| D3 | A deleted namespace leaves only an empty head and seals. | Its floor stays too, and a tiny object under `names/`. Those hold no rows. | [missing_head](missing_head.md), [wrong_head](wrong_head.md) |
| F6 | No write, query or takeover lists the bucket. | In a cluster that an earlier build created, a request to a name that was never used lists one key. In any cluster, so does a claim that finds the floor lost or not yet written. | [missing_head](missing_head.md) |
| F6 | With a lease, a warm query makes no request to the bucket. | After a pause or an outage that outlasts the lease, or the loss of the roster's floor, the next query to each open namespace reads its head and floor, however much later it comes. | [old_roster](old_roster.md) |

## Fix

None was tried, since each old bug was worse. N10 and D3 cannot hold beside those fixes: only looking finds an object that lands after any delay, and only a second object shows that a head has gone back.

Q22, that what audits learned survives a restart or a new owner, was a fourth: an effort that they had raised was lost. Since [paging](paging.md) was fixed, every search starts with the greatest effort that
audits could have taught it, so a restart changes no answer. The metadata's `audits` and `measured` do start afresh. The API reference said at `2dae3d4` too that `measured` is null until the present owner has made an audit.

That a full backlog is always refused with a 429 holds only under a lease, which is off by default because of [frozen_clock](frozen_clock.md). Without one, an eviction is a node's only sign that it may have been frozen,
so it refuses the writes that it holds with a 503, before any owner could refuse them with a 429.
