# After every pulse was lost, nodes rejoined too soon and were evicted again

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a staged test with sponsors, once other changes had shifted its timing
- **Test:** `a_pulse_that_is_deleted_or_damaged_is_written_anew` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

Five seconds after the restart that mends the loss of every pulse, a node was still out of the roster, and refused a write.

## Cause

The restarted process evicts those that lack their pulses. They applied again before it had vouched for them, were evicted again, and so backed off for longer.
One that had been vouched for also waited a second to write its pulse, and until then new members took its store for another.

## Fix

A process applies again only once it no longer misses its pulse, and writes that 200 ms after it has been vouched for. Whether the test meets either race depends on its seeds.
