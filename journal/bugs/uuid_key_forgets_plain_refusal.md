# After five minutes, a random key's 400 became an unknown outcome

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `a_random_keys_refusal_keeps_its_status_though_its_text_is_encrypted`

## How it showed

A UUID key that had got "this namespace is read-only" was told 345 s later that its write may have been applied.

## Cause

Such a refusal may quote a value, so its receipt is encrypted, and a digest could not read its status.

## Fix

The status is saved beside it in the clear, as the two words that a digest keeps, under a hash that does not give the key away. Earlier builds take those for counts of other requests, so no format changes.

The tester also saw a keyed update of the schema or the settings get that 503 once its namespace is deleted. Its reply describes the namespace, so that stays.

## Cost

Two more small receipts for such a refusal, and one more look-up for a late resend whose answer is unknown.
