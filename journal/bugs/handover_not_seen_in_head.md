# A successor that was not told of its handover no longer recognised it in the head

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_successor_knows_its_head_whatever_the_floor_says` in `crates/ownership/src/transfer/prepared.rs`

## How it showed

After the fix of [lost_last_entry](lost_last_entry.md), the simulation no longer caught the planted bug `adopt-without-quarantine`. No released build had this.

## Cause

A head that is read from the bucket had come to carry what its floor says of the log. It then never equalled the head that the successor had prepared.
So the successor dropped its prepared replica, and claimed the namespace anew. That is safe, and slower.

## Fix

The comparison leaves that field out.

## Cost

None.

## Attempts to break it

By reading, nothing else compares a head that was read with one that was not.
