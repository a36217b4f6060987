# The wheel's server leaves its rows behind if its Python is killed

- **Status:** open
- **Harm:** security
- **Found by:** an independent tester of the clients
- **Test:** Expected to fail: `test_a_private_server_leaves_nothing_when_its_program_crashes` in `tests/package/test_release.py`
- **Left:** All of it.

## How it showed

A Python that had called `freshet_db.serve()` was ended by SIGTERM. The server stopped, and its temporary folder stayed, with the rows in the clear.

## Cause

Only Python removes the folder, as it exits in good order.

## Fix

None was tried. The server could remove a temporary folder itself when its input ends.
