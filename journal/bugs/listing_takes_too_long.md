# A listing slows with every namespace that was ever deleted, and in the end always fails

- **Status:** open
- **Harm:** lost service
- **Test:** `a_namespace_is_listed_behind_any_number_of_deleted_ones`, `a_listing_is_held_no_longer_than_any_other_read` in `crates/storage/src/list.rs`
- **Left:** The list call must pass over every deleted name, and is held for up to 45 s for each of its key's prefixes, where reads were promised 10 s. If the bucket takes 1.5 s to list a page, 30,000 deleted names within one page of results make every try fail with a 503. A longer `prefix` still works. A key with `max_namespaces` and that many deleted names can create no namespace. Nothing is lost. `a_namespace_is_listed_behind_any_number_of_deleted_ones` and `a_listing_is_held_no_longer_than_any_other_read` are expected to fail.

## How it showed

On real processes at `9fc89dfd`, a listing was held for 20 s while the bucket refused or ignored requests under `heads/`, `floors/` or `names/`. That breaks L6 in [the list of promises](../../docs/promises.md).

One namespace was then deleted, and the objects that it left were copied to other names. The emulator took 1-2 s for each page of a listing.

| Deleted names before the one live namespace | `GET /v1/namespaces` | A creation by a key with `max_namespaces` |
|---|---|---|
| 10,000 | 200 after 18-19 s | 200 after 21 s |
| 35,000 | 503 after 45 s, both times | 503 after 45 s |

By reading, `2dae3d4` had the same limit of 45 s. No document told of it.

## Cause

A deleted namespace keeps its head for ever, so that no old owner can write to it again. Only the head's size says that it is deleted, so a listing reads past them all, 1,000 at a time and one page after another.
A resend begins again from the same place.

## Fix

None was tried. To answer early with a cursor would help where some live names have been found. But a page with no names passes for the last, so it cannot end a long run of deleted ones.
That needs a separate record of the live names, which is a new stored format.
