# A node that was frozen with its clock took an old token for young

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients' records
- **Test:** `a_token_does_not_stay_young_while_its_issuer_is_frozen_with_its_clock`

## How it showed

A node was frozen for 335 s, was evicted, and joined again. Copies of two fetches then reached it, and were applied a second time.

## Cause

A token's age was read from its issuer's own clock, also if that was an earlier incarnation of the same process. The receipts had meanwhile expired elsewhere.

## Fix

The clock of an issuer that was evicted does not count, and the bucket's time of day does.

## Cost

None.
