"""The example that the documentation points to."""

import os
import subprocess
import sys
from pathlib import Path


def test_a_contract_is_found_at_once_through_another_node():
    example = Path(__file__).parents[3] / "examples" / "contract.py"
    urls = os.environ["FRESHET_URLS"].split(",")[:2]
    output = subprocess.run(
        [sys.executable, example, *urls], check=True, stdout=subprocess.PIPE, text=True
    ).stdout
    assert "ninety days of written notice" in output and "finds 0 clauses" in output
