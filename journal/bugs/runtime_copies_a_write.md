# Some JavaScript runtimes send an SDK's write twice, and both are applied

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again`, `no_held_body_gives_way_before_its_change_is_answered`

## How it showed

An independent tester of the clients broke one connection of the TypeScript SDK on Bun 1.2 and on Deno, on `f7ab0146`. A deleted row came back, and an insert reported that it had inserted nothing. Killing nodes behind a balancer did the same (`runtime_copies_after_a_kill`).

## Cause

These runtimes send a request again when a reused connection breaks, so both copies have one count. An equal count was taken for a new call.

## What failed

Bun calls itself Node, so `e3a0855d` deferred every first attempt from JavaScript, and refused one that could not be deferred if its count had been answered. Both scripts then passed.
An independent tester of resends found that this broke plain use of the TypeScript SDK, so it was undone.

| Find | What happened |
|---|---|
| `ts_refill_is_refused` | A node holds only 256 bodies. A refill got a final 503 for 344 of 600 concurrent writes, and for any batch of 30 MB |
| `ts_bulk_load_loses_bodies` | With a full backlog, 46 to 81 of 200 calls failed. The SDK's fetch ignores the call's `maxRetries` |
| `upgrade_breaks_sdk_calls` | In a rolling upgrade, 2,596 of 4,157 repeated changes failed |
| `late_runtime_copy_is_applied` | A copy that could not be held was applied all the same |
| `ts_copy_gets_deleted_source`, `ts_copy_denies_its_source` | A deferred new call to copy passed for the resend of an abandoned one |

## Fix

Every first attempt from JavaScript is deferred, unless it comes from Node. Bun is known by the version of Node that it claims, of which its releases from 1.0.0 to 1.3.5 showed seven. Later ones copy nothing.
If there is no room to hold the body, the attempt gets a 429 and is never applied. For a resend, or an SDK too old to fetch, an equal count is taken for a copy.

From Node and Python, a first attempt is deferred if it repeats a request of the last five minutes and would change something. So a late copy has nobody to fetch it. A deferred change leaves a second receipt for that.

A held body now gives way only once its change is answered, and lasts for a minute from its last fetch. Such bodies may take half of a key's memory for requests, and a stopping node waits for their fetches.
The fetch itself waits up to 10 s for room in the backlog. The scripts of all the finds above pass.

## Cost

One more round trip for those changes. If the node that holds a body of over 1 KiB dies before the answer, the call fails as "outcome unknown".

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). Every current SDK is now deferred, on any runtime. One that is too old to fetch needs a key under Bun or Deno.

## With sealed calls

For such an old SDK this is what is left of [transport_copies_deletion](transport_copies_deletion.md), which is open. It keeps no cookie, and its runtime copies a request before any proxy can give that an id.
