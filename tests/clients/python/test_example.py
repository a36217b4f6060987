"""The examples in the documentation."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[3]
URLS = os.environ["FRESHET_URLS"].split(",")


def run(*arguments):
    return subprocess.run([sys.executable, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def test_a_contract_is_found_at_once_through_another_node():
    output = run(ROOT / "examples" / "contract.py", *URLS[:2])
    assert "ninety days of written notice" in output and "finds 0 clauses" in output


def test_the_snippet_in_the_api_reference_runs():
    reference = (ROOT / "docs/api/README.md").read_text(encoding="utf-8")
    snippet = reference.split("```python\n")[1].split("```")[0]
    assert run("-c", snippet.replace("http://127.0.0.1:8080", URLS[0])) == "appeals\n"
