# A stray object stopped a namespace's purging

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_key_that_is_spelled_otherwise_is_not_ours`, `strays_that_look_like_parts_or_like_a_namespace_are_no_damage`

## How it showed

A review put `segments/2027-01` under a namespace. A deleted row was still in the bucket 150 s after a purge whose deadline was 83 s, and `freshet verify` called the head damaged. With `segments/1-1`, the purge never ended.

## Cause

Numbers in keys were parsed leniently. The stray passed for a part, whose proper key was then listed or deleted in vain.

## Fix

The keys of parts, markers, upload notes and pulses count only if writing them back gives the same key. The cache's file names did so already.

Two places parsed nothing. Any object under an unused name was taken to show a lost head, which made that name unusable, and `freshet verify` took any folder for a namespace. Both now look only at parts.

Any object under `heads/` still keeps a new cluster from being created there, which errs on the safe side.

## Attempts to break it

An independent tester put folder markers, `.DS_Store`, keys with two slashes and keys with odd letters in every folder, and copies named `.bak` and ` (1)` beside every object. Each time a node started, wrote and finished its purge.
A stray under `heads/` whose name is valid, such as `.DS_Store`, was still [taken for a damaged namespace](stray_head.md).
