# A burst of queries of under 32 KiB took a node past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `small_queries_are_charged_while_they_wait` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

5,000 queries of 32 KB, each with a long `In` list, took a node of 1 GiB to 1,119-1,520 MiB while they waited for their proofs. The same burst now
peaks at 465 MiB.

## Cause

A body of up to 32 KiB was parsed with no charge, although it can become a megabyte.

## Fix

Every body is charged, those of small writes too. The first 64 KiB of a request are free and take no lock, as before. A query's vector is charged by
its length and not by its text, so the usual query stays within that.

## Cost

Queries with filters of over 2 KiB now count against their key while they wait, so a burst of them gets 429s. Under `--lease 0` each waits for a round
trip.

## Attempts to break it

Its script passes on a release build. Nothing else was tried.
