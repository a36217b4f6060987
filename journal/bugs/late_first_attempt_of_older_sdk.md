# An older SDK's first attempt is applied again if it arrives over five minutes late

- **Status:** open
- **Harm:** wrong answer
- **Found by:** an independent tester of clients' records
- **Test:** `an_older_sdks_first_attempt_undoes_nothing_however_late_it_comes`
- **Left:** All of it. A key or a current SDK avoids it.

## How it showed

A relay held attempt 0 for 335 s, and hid its hang-up. Attempt 1 had been applied, and the row deleted. The row came back, and a held deletion took a new namespace.

## Cause

Only counts above 0 are looked up in the digests.

## Fix

None yet, and none was built. Every first attempt of an older SDK would have to be looked up, which can be a read of the bucket. And a repeat of a write that was once resent would be refused for a day, where it now is for five minutes.

The way to try: an applied resend leaves a trace under its request and its [cookie](../sealed-calls.md#an-older-sdks-copy), and the head says whether any digest has such a trace. Then only those namespaces look, and only a client with no cookie is refused.

## Cost

None yet.
