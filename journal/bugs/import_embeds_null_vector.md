# An import embeds a row whose vector was null

- **Status:** limit
- **Harm:** broken promise
- **Left:** All of it. Declaring `embed` after the rows would end it.

## How it showed

A row's embedded vector was patched to null. After an export and an import, the row had a vector.

## Cause

The import declares `embed` first, and `Supplied::fill` takes an upsert's null vector for an absent one.
