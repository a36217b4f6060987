# A node that was out of file descriptors refused every key

- **Status:** fixed
- **Harm:** lost service
- **Test:** `one_tenants_uploads_cannot_use_up_the_file_descriptors` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys found it. With a limit of 1,024 open files, one tenant's 1,000 uploads kept the key file
from being opened. Every tenant got a 401.

## Cause

The limit on connections took no account of the limit on open files.

## Fix

Connections may take at most half of the descriptors. That alone was tried first, and the test still failed once, with
its limit of 300. So a key file that cannot be opened for lack of descriptors also stays in force, if its inode and time
of change are the same. One that has changed still counts as empty, since a revocation could otherwise be missed.

## Cost

A node with a low limit on open files takes fewer connections, and warns of that at its start.
