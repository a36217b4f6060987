# Pinned namespaces kept a node short of memory for good

- **Status:** fixed
- **Harm:** lost service
- **Test:** `pinned_namespaces_shut_no_other_tenant_out` in `crates/freshet/tests/cluster/greedy/lasting.rs`

## How it showed

An admin key pinned 1,800 empty namespaces with large schemas. A node of 1 GiB then stayed short of memory, and opened no further namespace. Other keys may have 256 pins each, so it would take seven of those. The test is that case on a node of 256 MiB. The larger one was not run again.

## Cause

A node gave memory back only by releasing namespaces that are not pinned.

## Fix

A node that is short of memory also releases idle namespaces that are pinned, as one with too many open already did.

## Cost

On such a node, a pinned namespace may have to be opened again by its next request.

## Attempts to break it

This was only read, and nothing was found. A pinned namespace that is in use, or has a backlog, is still not released.
