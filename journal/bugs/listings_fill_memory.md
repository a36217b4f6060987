# Listings took a node to twice its memory

- **Status:** fixed
- **Harm:** lost service
- **Found by:** independent testers of overload and of the design
- **Test:** `listings_are_charged_while_they_wait_for_the_bucket` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

500 list calls at once with `include=usage` took a node of 512 MiB to about 1,000. So did 160 that each read one head of
12 MB (usage_listing_fills_memory).

## Cause

Nobody was charged for a listing, which has hundreds of reads waiting. Nothing bounded the bytes of the heads that were
being read.

## Fix

Every listing, count and selection by prefix reserves its key's request memory. It waits up to 30 seconds for that,
and then gets a 429.

Listings and the census read heads through `Bucket::sparing`, under which large objects share 64 MiB for the whole
process. Its tests were written with it, and were not seen to fail first.

## Cost

For a listing, a head of 32 KiB or more takes two to five requests in place of one.
A burst of listings takes turns on a small node.
