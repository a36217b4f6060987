# A node that vanishes with two of its sponsors stops writes until an operator fences it

- **Status:** open
- **Harm:** crash or hang
- **Found by:** the author of [the one proof of freshness](../one-proof.md)
- **Test:** Expected to fail: `a_cluster_whose_machines_are_all_replaced_takes_writes_again_by_itself` in `testing/simulation/tests/scenarios/fencing.rs`
- **Left:** All of it. Run `freshet fence`, or see [`--presume-dead-after`](../../docs/operating/failures.md).

## How it showed

A default cluster whose machines are all replaced, or reboot with no `--cache-dir`, takes no writes to its namespaces. Nor does `freshet serve` on a bucket if its `--data` is lost.

## Cause

The old processes might be frozen, and could still vouch for each other. Nothing is left that shows their end.

## Fix

None was tried. Any timer would trade this for [a stale answer](stale_on_wrong_evidence.md), so a fix needs evidence from outside, such as the platform's word that a machine is gone.
