# A legal hold made during an upgrade left its source unreadable to the older build

- **Status:** withdrawn
- **Harm:** lost service
- **Found by:** a developer, in a review of the fields that are stored before `format-7` is on
- **Test:** None, since a cluster now [runs one format](../one-format.md).

## How it showed

By a review of the stored fields that are written before `format-7` is on. While a new node's hold borrowed a namespace's segments, `f7ab0146` refused that namespace as `written by a newer version`.

## Cause

A loan had gained the field `origin`. A build keeps an unknown field at the top of a head, but refuses one that lies deeper.

## Fix

The field is written only once `format-7` is on.

## Cost

Until then, a purge does not end the loan of a hold that was removed by hand if the hold's name has been used again.
