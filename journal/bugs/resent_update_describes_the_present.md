# The resend of a keyed update of a schema or of settings does not get its first answer

- **Status:** open
- **Harm:** broken promise
- **Test:** `a_resent_update_gets_its_first_answer_after_its_namespace_is_deleted` in `testing/simulation/tests/scenarios/read_only.rs`
- **Left:** The reply to a resent update of a schema or of settings describes the namespace as it is then, and not as the first reply did. If the namespace has been deleted, the resend waits 25 s and gets a 503. It never changes anything. `a_resent_update_gets_its_first_answer_after_its_namespace_is_deleted` is expected to fail.

## How it showed

[Each kind of change was sent twice under one key](../first-cases.md#variations), with other changes between. A `PATCH` of `read_only` got a 200, the hold was lifted and the namespace deleted,
and the resend got "the write may or may not have been applied". Updates of the schema and of pinning did the same. Writes, copies and deletions got their first status.
[Promise W5](../../docs/promises.md#writes) says that a resend gets the first answer, across the namespace's deletion. The simulation's clients do not insist on these updates, for this very reason.

## Cause

The reply to such an update is the whole schema or metadata. A receipt keeps only that the update succeeded, so the reply is made again from the owner's state, and a deleted namespace has none.

## Fix

None was built. A receipt would have to keep the description, of up to 1,024 attributes, which changes its stored format and its charge against memory.

## What failed

Two shorter ways were weighed, and not built. A 404 would tell a client whose first reply was lost that its update never happened. A 200 with an empty description would be a wrong answer.

A second reading found no plainer way. The reply is made only after the receipt is stored, so there is no first answer at hand to keep in it.
Nothing was built, and the 503 errs on the safe side: it claims neither outcome.
