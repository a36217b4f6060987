# Proof of erasure, and sizes in the list call

A firm must be able to show a client that its data is gone. After a deletion, `/purge` gave a 404, as it does for a mistyped name. And a review that read the metadata of 500 idle namespaces, to bill them, opened them all, with 1,011 PUTs.

## What `purged_at` means

It is set only by a purge on request, which ends with a listing of the bucket. A namespace that is merely deleted goes within its deadline too, but no one step sees the last object leave: a date for that would be an estimate, and proof was wanted.

It is in the head, beside the generation that the deletion began. An earlier build carries unknown fields through a new creation and deletion, so a bare date could have vouched for other data.

Writing this showed a gap, by reading. A purge that had looked for garbage, and not yet been published, could end just after a deletion, and would then have dated it. A deletion now sends a running purge back to its first step.

## `freshet erase`

| Choice | Why |
|---|---|
| It lists deleted names too | A matter that was closed last week may keep its past for a year. And a run that is killed between a deletion and its purge could not otherwise find that name again. |
| It lists all namespaces at the end | A hold is a branch, and may have any name. That costs a GET for each namespace. A plain copy records no parent, so it cannot be found. |
| It ends with a second listing of the prefix | An application that still writes creates the namespace again. |
| It asks only on a terminal | A flag that every script must pass guards nothing. A prefix that matches nothing is an error, since silence would pass for success. |

## Sizes

| Option | Cost for 1,000 names | |
|---|---|---|
| Open each | 2,000 PUTs, and their memory | what users had to do |
| Add up the head's segments | 1,000 GETs | counts overwritten rows and lacks the tail. Kept for heads that an earlier build wrote |
| A size in the head, and one message to each owner | 1,000 GETs, and about 45 bytes a head | chosen |

The head alone would show no rows for up to two minutes after a first write, since small tails are folded late. A release always writes the final size.
