# Receipts were accepted under another object's name, so a keyed write was applied twice

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `receipts_under_another_objects_name_are_damage` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

One object of receipts was overwritten with another of the same namespace. A resent upsert brought a deleted row back, and `verify` passed. Both now report damage, and the case passes.

## Cause

Only the checksum was checked.

## Fix

The object holds its own id, which is compared when it is read. Objects from earlier builds have none, and expire within five minutes of ownership.

## Cost

A few bytes in each object.

## Attempts to break it

The case that showed it passes on a release build.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No resend was applied twice.
