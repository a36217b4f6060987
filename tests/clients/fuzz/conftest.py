"""Chooses the fuzz tests' seeds and prints them, so that a failure can be repeated.

FRESHET_FUZZ_SEED sets both. Without it, the mutations use 0 and the generated requests a new seed.
"""

import os
import random

# This runs before xdist starts its workers, which therefore inherit the same seeds.
os.environ.setdefault("FRESHET_MUTATIONS_SEED", os.environ.get("FRESHET_FUZZ_SEED", "0"))
os.environ.setdefault("FRESHET_OPENAPI_SEED", os.environ.get("FRESHET_FUZZ_SEED", str(random.getrandbits(63))))


def print_seeds(terminal):
    for name in ("mutations", "openapi"):
        seed = os.environ[f"FRESHET_{name.upper()}_SEED"]
        terminal.write_line(f"To repeat test_{name}.py: FRESHET_FUZZ_SEED={seed} scripts/test fuzz")


def pytest_sessionstart(session):
    """A run that hangs or is killed has no summary."""
    if not hasattr(session.config, "workerinput"):
        print_seeds(session.config.pluginmanager.get_plugin("terminalreporter"))


def pytest_terminal_summary(terminalreporter):
    """Often only the end of a long log is shown."""
    print_seeds(terminalreporter)
