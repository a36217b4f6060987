# Binding made values that nobody was charged for

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent reviewer of the design, as `declared_path_swells_a_write` and `repeated_text_multiplies_its_vector`
- **Test:** `a_write_is_charged_for_the_values_of_its_paths` in `crates/freshet/tests/cluster/greedy/multiplied.rs`, and `reading_a_path_takes_memory_only_for_what_is_found` in `crates/model/src/request/paths/tests.rs`

## How it showed

90 MB of `json` under a path of the type `[]int` took a node of 1 GiB to 1,303 MiB, and only then got its 413. 150,000 rows with 50 different texts to embed took a node of 512 MiB to 1,152.

## Cause

Only a write that reads rows was bound under a meter, since the parser had charged for all of any other. That ceased to be true when paths and models came. Two bytes of a list become 24 in a path's array, and each row got its own copy of a model's vector.

## Fix

[Every binding](../../crates/namespace/src/owner/write/bind.rs) runs under a meter, that of a load's part too. [Completing a row](../../crates/model/src/request/derived.rs) holds what it adds, and so does giving a patch its paths. Rows share a model's vector.
Sparse vectors and multi-vectors are held as they are packed, and the parser no longer guesses at them.

The first plan was to hold in `gather`, where the elements are made. But a query that reads a million lagging rows passes through there too, and keeps none. So the values are held by whoever keeps them, and one row's count only while it is read.

Looking for the same mistake showed another. Finding a path parsed the whole value into a tree, which for 1 MiB of small objects takes about 90 MB. Queries and bindings were charged for that, but chunks, folds and merges were not, and each thread may have one.
[Paths are now read as a stream](../../crates/model/src/request/paths/mod.rs), and a test compares that with the tree on 20,000 random values.

## Cost

A write whose binding holds over 64 KiB leaves the network thread. With array paths that takes about 1,300 elements. The hop was not measured.
