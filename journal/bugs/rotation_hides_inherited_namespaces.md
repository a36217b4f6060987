# A handover of a prefix did not hold for the old tenant's longer prefixes

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of tenants and keys
- **Test:** `a_handover_stands_without_the_entry_that_made_it`

## How it showed

acme had `acme.`, and a narrower key to `acme.m1.`. Once its heir's key was rotated, listings and queries by prefix left out `acme.m1.docs`, with a 200. After a handover by `--allow-overlap`, acme could come back through the longer prefix (old_name_returns_by_inner_prefix).

## Cause

The handover of a longer prefix was counted only for `inherits`, and for the first heir. It was not consulted when a key's exceptions were worked out.

## Fix

It is counted for every heir and both ways of handing over, and an earlier holder closes nothing to a later one. It costs nothing.

## Attempts to break it

The first fix gave an heir another tenant's longer prefix, if its forebear had once read that (heir_takes_tenant_once_read). A tester found that. Now every tenant that had it to itself must have been inherited.

Another found that a tenant which shared it was dropped as a holder if it was just then between two keys, so that `erase` took its rows (erase_of_heir_takes_overlapping_tenant). It now stays one.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
