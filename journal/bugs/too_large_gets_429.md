# A write that could never fit in memory got a 429 for ever

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_request_whose_parts_together_can_never_fit_is_too_large` in `crates/freshet/tests/cluster/large_rows.rs`; `no_write_at_the_limits_is_deadly_if_its_words_never_repeat` in `crates/freshet/tests/cluster/greedy/generated.rs`

## How it showed

Alone on an idle node of 1 GiB, 120 MB of rows got a 429 every time, and so did a gzipped body that inflated too far. A client that obeys `Retry-After` never ended. Both now get a 413, and the case passes.

## Cause

A request has several reservations: for its body, its inflated body, its rows, the blocks that it reads and its answer. Only one that passed the limit by itself was told that it could never fit. Their sum reached the key's share first.

## Fix

Each reservation is told what its request already holds, and the sum is compared with the most that a key can have. That covers queries, and writes that read rows, too.

## Cost

Eight bytes in each reservation and each call.

## Attempts to break it

Its script passes on a release build. On a node of 1 GiB, writes of eight sizes from 40 to 200 MB, plain and gzipped, sent directly and through a router, each got a 200 or a 413 at the first attempt.

A generated write of 62 MB, in rows of 1 KB, later got 155 429s in a row from an idle node of 1 GiB. For a write that reads no rows, the copies that go into the log were still reserved apart from the rest of its request. They now count with it.
