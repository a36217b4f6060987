# After a reboot, `freshet dev` with fewer nodes took no writes to most namespaces

- **Status:** fixed
- **Harm:** lost service
- **Test:** `it_takes_writes_with_fewer_nodes_after_its_container_was_lost` in `crates/freshet/tests/cluster/dev_command.rs`

## How it showed

An independent test ran five nodes, killed them all, changed the boot id, and ran one node in the same folder. Writes to six of eight namespaces were refused for good.

## Cause

The absent nodes had no namesake, nobody locked their cache folders, and their process ids meant nothing any more. So they were never fenced.

## Fix

`freshet dev` holds the lock of the folder that has the bucket, so it knows that they have ended, and fences them as an operator would.
Giving its nodes `--presume-dead-after` would have taken one line, but the default settings would then trust clocks.
