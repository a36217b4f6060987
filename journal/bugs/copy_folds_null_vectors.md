# A copy or a branch just after a nullable vector was added killed an indexer, or the node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_branch_gives_no_stand_ins_to_the_rows_from_before_a_vector_was_added` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

150,000 unindexed ids, one row that added a vector of 10,752 dimensions, and a branch took an indexer of 1 GiB past its memory, or the node if there
was no indexer. The peak is now 117 MiB.

## Cause

A copy folded its source's whole tail as one job, so every earlier row got a stand-in for the vector, which nothing had counted.

## Fix

The tail is cut where a vector is added, and after every 64 MiB. The pieces are folded one at a time, and the later ones keep their tombstones.

## Cost

A copy may start with a few more small segments. A description between peers has a list of folds in place of one.

## Attempts to break it

Its script passes on a release build. In the random histories of [deleted_id_stays](deleted_id_stays.md), 45 branches all had the right rows. Their tails were too short to be folded in pieces.
