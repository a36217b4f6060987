# `verify` found no damage in a head that had gone back

- **Status:** fixed
- **Harm:** lost service
- **Test:** `verify_and_a_sweep_notice_an_older_head_beside_its_own_floor_and_nothing_newer_is_collected` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

Six old stories of damage failed once [undoing](../../docs/api/undo.md) had been added. Nodes still refused such a head. But the guide's repair moves out what `verify` names as damage, and so did not work.

## Cause

`verify` took a fault for a loss of the past alone whenever the present state did not need its object. That is true of most objects that a head rules out.

## Fix

An object that is ruled out is always damage. A first fix excused it if a restore point needed its slot, though a node refuses the head then too. An expected failure showed that, by passing.
