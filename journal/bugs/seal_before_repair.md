# The loss of an unacknowledged entry's only key, amid a takeover, made its namespace answer 500

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_unacknowledged_entry_may_lose_its_only_key_while_a_successor_is_copying_it` in `testing/simulation/tests/scenarios/damage/mirrors.rs`

## How it showed

In one seed an owner was replaced when an entry had reached only one of its [two keys](../two-keys.md). The successor's copy to the other key was slow, and meanwhile the first was damaged.
The owner after that reported damage, although nobody had acknowledged or shown the entry.

## Cause

The successor sealed the next slot first, and copied the entry afterwards. A seal says that every slot before it was filled, so it vouched for an entry that had one key.
The model could not find this, since it copies each entry before it goes on to the next slot.

## Fix

The code now has the model's order. That adds no round trip to a takeover, unless the old owner is still appending.
