# Some JavaScript runtimes sent an SDK's write twice, and both were applied

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_write_that_a_javascript_runtime_sends_twice_takes_effect_once_and_can_be_made_again` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

An independent tester of the clients broke one connection of the TypeScript SDK on Bun 1.2 and on Deno, on `f7ab0146`. A deleted row came back, and an insert reported that it had inserted nothing. Killing nodes behind a balancer did the same (`runtime_copies_after_a_kill`).

## Cause

These runtimes send a request again when a reused connection breaks, so both copies have one count. An equal count was taken for a new call.

## Fix

Bun calls itself Node, so every first attempt from JavaScript with no key is [deferred](../../docs/api/errors.md#deferred-changes), and only the copy whose address is fetched takes effect. An attempt that cannot be deferred is refused if its count was answered already, unless it changes nothing.
Copies of other SDKs' requests are [a bug of their own](transport_copies_deletion.md).

## Cost

Such a change takes a second round trip, and counts twice against a rate if it is over 1 KiB. Its body is then held by one node, and if that dies during the call, the SDK raises an error where it used to resend.
A TypeScript SDK too old to fetch addresses needs a key to write a value back within five minutes. An `Idempotency-Key` avoids all of these costs.
