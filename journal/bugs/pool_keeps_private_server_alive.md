# The wheel's server outlives a Python that has forked

- **Status:** open
- **Harm:** broken promise
- **Found by:** an independent tester of the clients
- **Test:** Expected to fail: `test_a_server_ends_with_a_program_that_crashes_though_a_forked_worker_lives_on` in `tests/package/test_release.py`
- **Left:** All of it.

## How it showed

A Python that had used a pool of processes was killed. Its server went on, and the next `serve` of that folder was refused.

## Cause

The server ends when its input does, and forked workers hold that pipe open.

## Fix

None was tried. `os.register_at_fork` could close the pipe in each child.
