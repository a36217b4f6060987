"""The example that needs an embedding model."""

import os
import subprocess
import sys
from pathlib import Path

EXAMPLES = Path(__file__).parents[3] / "examples"
URLS = os.environ["FRESHET_URLS"].split(",")


def test_each_contract_has_one_highlighted_hit_and_an_upload_is_found_at_once():
    command = [sys.executable, EXAMPLES / "law_firm.py", EXAMPLES / "contracts", *URLS[:2]]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, encoding="utf-8").stdout
    first, second = [[line.strip().split(": ", 1) for line in part.splitlines()[1:]] for part in output.strip().split("\n\n")]
    assert sorted(contract for contract, _ in first) == ["office-lease", "share-purchase", "supply"]
    assert "[written notice]" in dict(first)["office-lease"]
    # This one has none of the words, and is found by its meaning.
    assert "cancels" in dict(first)["supply"]
    assert {contract for contract, _ in second[:2]} == {"amendment", "share-purchase"}
    assert "[15 USC 78j(b]" in dict(second)["amendment"] and "[15 U.S.C. § 78j(b]" in dict(second)["share-purchase"]
