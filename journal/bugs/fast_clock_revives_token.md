# A deferred deletion took a second namespace, if its issuer's clock was fast

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester who checked a record of requests
- **Test:** `a_token_ends_on_time_though_its_issuer_had_a_wrong_clock_and_is_gone` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

A node whose clock was three minutes fast deferred a deletion, and later restarted. A copy of the fetch, 320 s late, deleted the name's next life.

## Cause

With its issuer gone, a token's age was the difference of two machines' times of day. So it could pass for young after its receipt had expired.

## Fix

A token is dated, and then judged, by the bucket's time of day.
