# A following backup mended its archive with no warning

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an existing story, once its timing had shifted
- **Test:** `a_following_backup_warns_of_an_object_that_has_gone_from_its_archive_and_copies_it_again` in `testing/simulation/tests/scenarios/whats_new.rs`

## How it showed

An image was deleted from the archive, and the audit eleven seconds later found nothing wrong.

## Cause

The daily visit had come between them, and had copied it again. Only the audit warned. In a cluster of few namespaces that visit comes every few minutes, so most losses went unreported. The first guess was that the audit had come just before the deletion.

## Fix

The visit warns, whichever of the two has asked for it. The audit only names the namespaces to visit.

## Cost

Such a visit reads the namespace's image.
