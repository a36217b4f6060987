# Frames between peers had no checksum, so one flipped bit stored a wrong value or reached another tenant

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_frame_with_a_flipped_bit_is_accepted` in `crates/server/src/net/peer/frame.rs`

## How it showed

Without TLS, a proxy flipped one bit between a router and an owner. A write of 1000 was stored as 9000, a query returned another tenant's rows, and a deletion deleted another tenant's
namespace, each with a 200. All the cases now pass.

## Cause

Forwarded requests and their replies were the only messages that were not envelopes, and nothing covered a frame's header.

## Fix

Each frame has a CRC-32 of its header and its bytes, and a mismatch ends the link. A query is then resent, and a write without a key gets a 503.

A starting process must still be able to ask an older build whether it is alive. So a caller accepts replies without a checksum until it has seen one with. A flip that makes the very first reply
look like that shifts its body by four bytes, which no reader of messages accepts.

## Cost

Four bytes for each frame, and one pass over it at each end. Calls from older builds are refused.

## What failed

Nothing else was tried.

## Attempts to break it

A link's first reply is always a ping's. Every bit of it was flipped: one flip is accepted, changes nothing in it, and ends the link at the next frame. That is now a test. Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.
