# Withdrawal left a cluster with no ready node, for up to 30 minutes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_on_probation_is_ready_once_it_is_the_last` in `testing/simulation/tests/scenarios/health.rs`; `of_two_members_that_withdraw_at_once_one_keeps_its_weight` in `crates/cluster/src/roster/mod.rs`

## How it showed

A node was on probation when the only other died. It took its weight back and served everything, but `/readyz` gave 503. And when both nodes were slower to reach the
bucket than the indexer, both could withdraw at once.

## Cause

Readiness went by the probation alone. The roster's last writer applied a withdrawal that was handed to it without checking again that a stand-in was left.

## Fix

A process that the roster shows with weight is not withdrawn. A withdrawal is a change of its own kind, which has no effect on the last member of a role that has weight.
Both cases that first showed the bug pass.

## Cost

A new kind of change in the messages between members.

## Attempts to break it

The original script passes on a release build. No other attack was run.
