# A rolling restart gave resent deletions a 503 through a node that stayed up

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients' records
- **Test:** `a_request_for_a_probe_is_no_refusal_but_keeps_the_doubt`

## How it showed

One node had just joined, and the next was stopped. Two to four of 120 resent deletions were told that their outcome was unknown.

## Cause

After an attempt that ended in doubt, the router took the new owner's request for a probe for a refusal.

## Fix

That request is passed on with the doubt. If the change is then refused, its outcome is still told as unknown.

## Cost

None.
