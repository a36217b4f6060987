# Some warm queries get a 503 in an outage of the bucket

- **Status:** open
- **Harm:** lost service
- **Found by:** a reader of the documents
- **Test:** Expected to fail: `an_owner_that_pauses_in_an_outage_answers_again_afterwards` in `testing/simulation/tests/scenarios/outages.rs`
- **Left:** All of it. The test has only the pause.

## How it showed

Queries fail on all of a node's namespaces if it, or two of its sponsors, pause for a second. They also fail under a customer's key, and on a namespace that was being created or moved. No process can start.

## Cause

Each of those needs a read of the bucket before anything may be [answered from memory](../outages.md).

## Fix

None was tried.
