# `verify` passed a lost namespace, a damaged roster, and another tenant's log entry, which was then served

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `with_no_names_it_misses_neither_a_lost_head_nor_a_damaged_roster`, `a_roster_that_is_older_than_a_head_is_reported` in `crates/freshet/tests/cluster/verify.rs`; `another_namespaces_entry_or_seal_is_damage` in `testing/simulation/tests/scenarios/damage/log.rs`

## How it showed

With each of the three, `freshet verify` exited with 0. A node then answered 404, could not start, or served the other tenant's row.

## Cause

It took its names from `heads/` alone and never read the roster. An entry held its position, but not its namespace.

## Fix

It lists `floors/` and `namespaces/` too, reads the roster and checks that it knows every owner, and judges heads and logs by the rules that a node uses. Entries and seals hold a hash of the name. Those that an earlier build wrote do not, and are believed.

The case that first showed it now passes.

## Cost

`verify` lists every key twice. An entry is 19 bytes larger.

## Attempts to break it

On a release build, every kind of damage to every object gave no wrong answer in 1,902 cases. On an overloaded machine 113 of them, and three undamaged namespaces, failed with 503s. The two states that the report gave as examples then passed all 255 cases when they were run alone.

It passed [another cluster's head](head_of_another_cluster.md), and [gave up in a long gap](verify_times_out_in_a_gap.md).

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). Wherever a node kept answering 500, `verify` found damage.
