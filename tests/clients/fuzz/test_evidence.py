"""A failure that comes only now and then must leave its seed and its output behind."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent
# Run in place of the tests. It prints the seed from which Schemathesis would draw its requests.
SPY = """
import sys
def pytest_collection_finish():
    print("drawn from", sys.modules["test_openapi"].description.config.seed)
"""


def seeds(folder, **variables):
    """The seed that a run of test_openapi.py prints, and the one that it uses."""
    (folder / "spy.py").write_text(SPY)
    unseeded = {name: value for name, value in os.environ.items() if not re.fullmatch("FRESHET_.*_SEED", name)}
    command = [sys.executable, "-m", "pytest", "-p", "spy", "--collect-only", HERE / "test_openapi.py"]
    variables |= {"PYTHONPATH": folder, "FRESHET_FUZZ_SHARD": "0/100"}
    output = subprocess.check_output(command, env=unseeded | variables, text=True)
    return set(re.findall(r"test_openapi.py: FRESHET_FUZZ_SEED=(\d+)", output)), set(re.findall(r"drawn from (\d+)", output))


def test_a_run_prints_the_seed_that_repeats_it(tmp_path):
    printed, used = seeds(tmp_path)
    assert len(used) == 1 and printed == used
    assert seeds(tmp_path, FRESHET_FUZZ_SEED=min(printed)) == (printed, used)


def test_the_output_of_a_failed_part_outlives_the_next_run(tmp_path):
    (tmp_path / "scripts").mkdir()
    script, cargo = shutil.copy(HERE.parents[2] / "scripts/test", tmp_path / "scripts"), tmp_path / "cargo"
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    for output, status in (("a rare failure", 1), ("all is well", 0)):
        cargo.write_text(f"#!/bin/sh\necho {output}\nexit {status}\n")
        cargo.chmod(0o755)
        assert subprocess.run([script, "format"], env=variables, capture_output=True).returncode == status
    kept = [log.read_text() for log in tmp_path.glob("target/test-logs/failed/*")]
    assert len(kept) == 1 and "a rare failure" in kept[0]
