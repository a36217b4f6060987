# An orderly stop failed about a second's worth of keyed writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `writes_at_the_reference_rate_are_held_while_a_new_owner_reads_its_receipts` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

At 4,000 keyed writes a second, each change of owner held writes for over 3 s, and 1,800 to 3,700 got a 429. The case now passes: none of 80,756 failed, and the slowest took 2.8 s.

## Cause

The new owner's first write waits while 1.2 million receipts are read and put in a table. The queue of waiting writes had room for two seconds.

## Fix

The queue has room for eight seconds at that rate. The table has one index in place of two, and is filled off the async threads.

## Cost

Writes still wait for those receipts, so they take seconds after such a handover. Loading them while the heir warms would spare that, and was not built.
