# An outage of over two minutes stopped a cached namespace whose write was waiting for its change note

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_outage_that_holds_up_a_change_note_closes_no_namespace` in `testing/simulation/tests/scenarios/outages.rs`

## How it showed

Seed 1799583081034, one of the fresh ones of a CI run, which 2,200 other fresh seeds had missed. The bucket went away just after an entry had been saved. Two minutes later every query to that namespace got a 503, until the outage ended.

## Cause

An owner gives a namespace up if a write is unsettled for 120 s, and [an outage does not count](../outages.md#what-the-rule-alone-did-not-give) towards that.
The wait for a [change note](../whats-new.md#changed_since) came later, and had a plain timeout of the same length, without the exception. So the rule had two homes.

## Fix

That wait goes through `Context::persist`, as every other step of a commit does. The test failed without it.

## Cost

None for a change that a note covers already, as nearly all are.
