# On Azure, the parts of an unfinished upload held deleted rows for a week

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `on_azure_an_unfinished_upload_is_listed_and_its_abort_harms_no_object` in `crates/bucket/tests/bucket/contract.rs`, and `on_azure_parts_that_are_sent_after_an_abort_are_listed_though_their_sender_dies` beside it

## How it showed

By reading, as a part of [purge_behind_merges](purge_behind_merges.md). No listing showed the parts, and nothing removed them.

## Cause

Azure has no call that aborts an upload, so no upload note was saved there. A copy, which passes through the node on Azure, had none either.

## Fix

Every upload in parts has a note. Deleting one on Azure puts an empty blob under the object's name, if that is free, and deletes it. Azure's documents say that this discards uncommitted blocks.
An upload that fails saves its note again, for the parts that it may have sent after an abort. **The discarding is untested:** Azurite keeps the blocks in that case, and Azure itself was not at hand. The test shows only that the upload is listed, and that its abort is harmless.

That left the parts which a paused process sent after the abort, if it then died. So every listing on Azure now asks for the blobs that have only uncommitted blocks. They appear as empty objects, which the census
finds and an owner deletes like any orphan. On Azurite such a blob is listed, and is gone from the listing once deleted. The form of Azure's own reply follows its documents, and has only a unit test.

## Cost

Two more requests for each upload of over 8 MiB on Azure.

## What failed

Committing an empty list of blocks discards them on Azurite too, but our library cannot make that conditional, so a false 404 could make it empty a live segment.

A note before every part would only narrow what is left, since a process can stop between any two requests. The client library cannot ask for uncommitted blobs, so the request and its reply are changed on their way.

## Attempts to break it

Someone else read the change to listings, and found nothing. It was not run again.
