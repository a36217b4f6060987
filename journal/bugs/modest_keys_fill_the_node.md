# Many keys with small backlogs made a node short of memory

- **Status:** fixed
- **Harm:** lost service
- **Test:** `many_modest_keys_take_the_backlogs_only_a_little_past_their_pool` in `crates/governor/src/tests.rs`

## How it showed

With no indexer, 300 keys each sent small writes to a namespace of their own, on a node of 512 MiB. Its backlogs reached 255 MiB, in a pool of 112. It was then short of memory, and 173 writes had no answer when their clients gave up.
A build from before [the fix that caused it](backlogs_shut_other_keys_out.md) refused them with a 429 at 132 MiB, and was never short.

## Cause

Every key could have a sixty-fourth of the pool whatever others held, so only the number of keys bounded the sum.

## Fix

That holds only while all keys' backlogs, each counted up to that sixty-fourth, come to less than a quarter of the pool. Beyond that, the usual rule applies.

## Cost

Once 16 keys have that much, a pool that is overfull refuses every key again, until something is indexed.

## Attempts to break it

The test fails without the fix. In the first case every refused write now gets a 429 at once, the backlogs stop at 115 MiB, and the node is never short. The four cases of the earlier bug, with one key and with six, still leave the other tenant able to write.

Someone else read it, and found nothing beyond its cost. They ran no new attack.
