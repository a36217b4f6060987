# A failed call to a paused holder was taken for the loss of its body

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `calls_that_fail_to_reach_evicted_holders_do_not_show_that_a_body_is_lost`, `a_body_is_known_to_be_lost_once_its_holders_have_restarted_or_it_would_have_expired` in `testing/simulation/tests/scenarios/held_bodies.rs`

## How it showed

Two nodes of six were paused for 13 s between 30 calls' 202s and their fetches. [Two calls](../cost-of-staging.md#lost-bodies) got a final 503, though both holders still had their bodies.

A fetch took a call that was not delivered to an evicted holder for proof that its process had ended. A live process gives that result in three ways. It declines a call
that it held through its pause. A link that was opened during the pause is given up for its silence. And a partition may refuse connections.

## Fix

A failed call is silence, and the fetch is tried again. A holder has no body only if it says so, if another process has joined at its address, or a minute after its eviction.

So if both holders die and neither restarts, the call fails within that minute, and no longer at once. That was already so when they lost power.

| Option | Why not |
|---|---|
| [Call twice](../prototypes/ask-evicted-holders-twice.patch) | It mends the first two ways, but not the third |
| A kind of error for "nothing listens there" | A firewall's reset looks the same |
