"""The documents' tables of speed say what the recorded runs say."""

import json
import runpy
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
scorecard = runpy.run_path(ROOT / "benchmarks/scorecard.py")


@pytest.mark.parametrize("page", scorecard["PAGES"])
def test_the_table_is_that_of_the_recorded_runs(page):
    record = json.loads(scorecard["RECORD"].read_text())
    assert (ROOT / page).read_text() == scorecard["updated"](page, record), "run benchmarks/scorecard.py tables"


def test_a_range_includes_the_worst_run():
    runs = [{"restart": {"steady_s": 2}}, {"restart": {"steady_s": None}}, {"restart": {"steady_s": 1}}]
    assert scorecard["cell"]("{restart.steady_s} s", runs) == "1-∞ s"
