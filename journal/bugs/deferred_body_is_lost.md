# One kill of a lone node failed a current SDK's call

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the checks of promises under faults
- **Test:** `a_deferred_body_outlasts_a_kill_and_then_leaves_no_file`, `a_body_is_read_back_only_whole_and_with_its_key`

## How it showed

Under `freshet serve`, a kill between a 202 and its commit ended every call of over 1 KiB with "its body is gone".

## Cause

An SDK never sends a deferred body again, and a lone node had no peer to hold a second copy.

## Fix

A node with no spare writes the body to a file in its cache's folder, under a random key that only the token has. The next process reads it back for the fetch. See [the design](../sealed-calls.md) for the options.

The loss of both holders in a cluster still ends a call so, and so does that of a lone node with its drive. Neither loses anything that was acknowledged.

## Cost

A lone node encrypts and writes each deferred body once, with no sync, and later unlinks it.
