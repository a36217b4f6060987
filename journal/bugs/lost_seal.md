# After the bucket lost a seal, the replaced owner acknowledged a write that its successor never read

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_deposed_owner_acknowledges_nothing_although_the_seal_is_lost` in `testing/simulation/tests/scenarios/damage/log.rs`
- **Left:** If the bucket loses a seal within about two seconds of a takeover, or while the old owner is frozen together with its clock, that owner can still acknowledge writes that are lost until it next reads the roster: `nor_does_one_whose_clock_stood_still_meanwhile`.

## How it showed

In the simulation, an owner was cut off with an entry on its way, and was replaced. The bucket lost the seal, the entry then landed, and its writer got a 200.
A write that came only after the owner had been cut off from the roster for three seconds was not acknowledged even before the fix, unless the clock had stood still.

## Cause

The seal was the only thing that stopped a replaced owner's writes.

## Fix

Once an entry is in the bucket, an owner that has had no proof in the last two seconds waits for one before it applies the entry. A proof after the entry shows that any successor will replay it.
This only withholds acknowledgments, so the models of ownership are unchanged.

## Cost

None while the roster can be read. An owner that cannot read it for two seconds acknowledges no write until it can, as it already answers no query.

## What failed

A proof after every entry would close nearly all that is left. It was not built: without a lease it adds a round trip to every write, which doubles its time.

## Attempts to break it

This was only read, and nothing was found beyond what is left above. The proof's age is looked at after the entry is stored, and without a fresh proof the entry is not acknowledged.
