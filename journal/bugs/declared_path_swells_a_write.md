# Binding made values that nobody was charged for

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent reviewer of the design, as `declared_path_swells_a_write` and `repeated_text_multiplies_its_vector`
- **Test:** `a_write_is_charged_for_the_values_of_its_paths` in `crates/freshet/tests/cluster/greedy/multiplied.rs`

## How it showed

90 MB of `json` under a path of the type `[]int` took a node of 1 GiB to 1,303 MiB, and only then got its 413. 150,000 rows with 50 different texts to embed took a node of 512 MiB to 1,152.

## Cause

Only a write that reads rows was bound under a meter, since the parser had charged for all of any other. That ceased to be true when paths and models came. Two bytes of a list become 24 in a path's array, and each row got its own copy of a model's vector.

## Fix

[Every binding](../../crates/namespace/src/owner/write/bind.rs) runs under a meter, that of a load's part too. [Completing a row](../../crates/model/src/request/derived.rs) holds what it adds, and so does giving a patch its paths. Rows share a model's vector.

The first plan was to hold in `gather`, where the elements are made. But a query that reads a million lagging rows passes through there too, and keeps none. So the values are held by whoever keeps them, and the charge for the parsed tree covers one row's.

## Cost

A write whose binding holds over 64 KiB leaves the network thread. With a declared path, that is any write with a `json` value of over 650 bytes. The hop takes some tens of microseconds, by the figures for queries. It was not measured here.
