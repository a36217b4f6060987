# One lost reply failed a current SDK's part of a load

- **Status:** fixed
- **Harm:** lost service
- **Found by:** independent testers of clients and of their records
- **Test:** `a_staged_parts_reply_can_be_fetched_again`

## How it showed

The second fetch of a `stage` of over 1 KiB got a final 503, though the part was stored.

## Cause

An answered body was freed, since its receipt would answer. A step of a load has none.

## Fix

The owner keeps the reply in the body's place, for a minute. To keep every answered body until its room is wanted was the plan, but a load would then always fill half of its tenant's memory, and deleted texts would linger.

## Cost

Some hundred bytes for each part.
