# A small node took up to 50 s to take a namespace over

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the check from outside, in `starved` 530004
- **Test:** `a_replay_peeks_at_hundreds_of_objects_at_once_however_small_its_node` in `crates/bucket/tests/bucket/sparing.rs`

## How it showed

In a rolling restart of nodes with 384 MiB and a `--drain-limit` of 1 s, requests got `the namespace is still opening`. That broke L7
in three runs of four, and L11 in one.

## Cause

A replay reads the first bytes of each slot's mirror, at least 30 for a namespace. Those reads queued as ranges, of which such a
node makes about 60 at once, since ranges can be large. A short drain leaves many logs to be replayed together.

## Fix

They take their turns with the replay's other reads.
