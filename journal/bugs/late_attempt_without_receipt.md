# A resend that found no namespace, or was refused, did not stop its delayed first attempt

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_change_that_found_no_namespace_stops_its_earlier_attempts`, `a_change_that_was_refused_stops_its_earlier_attempts` in `testing/simulation/tests/scenarios/resends.rs`

## How it showed

A loader deleted a namespace if it existed, and then filled it. The deletion's resend got a 404, rows were acknowledged, and the first attempt then deleted them, with a key or with an SDK's count. Both cases that showed it now pass.

## Cause

Only applied changes left receipts. A 404, a 400 or a write to a missing namespace returned before one was issued.

## Fix

Every final answer to a keyed attempt or a resend goes through the sequencer, and is given only once its receipt is saved. That includes 413s, quotas, and a copy's refusals.
The receipt goes in the next log entry, which leaves `updated_at` alone if it holds nothing else. If the namespace does not exist, its name is claimed, and each group's receipts are saved by one swap of the head.
The simulation's checker no longer excuses these cases, and the planted bug `refusal-leaves-no-receipt` shows that it sees them.

## Cost

Such an answer takes a PUT, and for a missing name a claim and up to three PUTs. That name keeps an empty head for good, as a deleted one does. While the backlog is full, such a refusal becomes a 429. A client that was refused needs a new key.

## Attempts to break it

Both cases that showed it pass on a release build. 300 keyed deletions of missing names all got a 404, and none of those names was listed afterwards.
Each leaves an empty head whatever `max_namespaces` says. That was left as it is, since a key can already leave any number by creating and deleting namespaces.
