# A stranger's object among the heads was listed as a damaged namespace

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_strangers_objects_are_no_namespace_but_a_ruined_head_with_a_log_is_one` in `crates/storage/src/list/tests.rs`

## How it showed

A tester of [stray_object](stray_object.md) put a `.DS_Store` in every folder, as a copy through a Mac does. That is a valid name, so the list call gave it, a request for it got a 500, and `freshet verify` failed.

## Cause

A damaged head may hold anything, so whatever lay under `heads/` or `floors/` counted.

## Fix

A name is a stranger's if none of its head, floor and note under `names/` begins as ours do, and nothing of ours lies under its prefix. The list call and `freshet verify` leave it out.
A real namespace in that state would have lost every object that could hold a row, and all three others too.

## Cost

The list call reads two bytes of the head of each name that has no note. Only namespaces that no build since `2dae3d4` has opened lack one. A request that names the stray itself still gets a 500.
