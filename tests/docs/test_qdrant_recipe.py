"""Runs the recipe for Qdrant against a stand-in for its client."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

RECIPES = Path(__file__).parents[2] / "docs/start/recipes.md"
SPARSE = SimpleNamespace(indices=[3, 9], values=[0.5, 1.5])
PAGES = [
    [SimpleNamespace(id=1, vector={"": [0.6, 0.8], "terms": SPARSE}, payload={"id": "a-1"})],
    [SimpleNamespace(id=2, vector=[1.0, 0.5], payload=None)],
]


def test_the_recipe_writes_all_points_or_a_file_that_no_import_takes(tmp_path, monkeypatch):
    recipe = re.search(r"## From Qdrant.*?```python\n(.*?)```", RECIPES.read_text(), re.S)[1]
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FRESHET_URL", os.environ["FRESHET_URLS"].split(",")[0])
    monkeypatch.setenv("FRESHET_API_KEY", os.environ["TURBOPUFFER_API_KEY"])
    schema = json.dumps({"terms": "{}f16"})
    importing = ["freshet", "import", "qdrant-points", "points.json", "--metric", "cosine_distance", "--schema", schema]

    def run_recipe(pages):
        def scroll(_name, offset, **_options):
            return pages[offset or 0], None if offset else 1

        module = SimpleNamespace(QdrantClient=lambda url: SimpleNamespace(scroll=scroll))
        monkeypatch.setitem(sys.modules, "qdrant_client", module)
        exec(recipe, {})

    with pytest.raises(IndexError):
        run_recipe(PAGES[:1])
    refused = subprocess.run(importing, capture_output=True, text=True, check=False)
    assert refused.returncode == 1 and "before its array does" in refused.stderr

    run_recipe(PAGES)
    subprocess.run(importing, check=True)
    export = subprocess.run(["freshet", "export", "qdrant-points"], capture_output=True, text=True, check=True)
    assert [json.loads(line) for line in export.stdout.splitlines()[1:-1]] == [
        {"id": 1, "vector": [0.6, 0.8], "terms": {"3": 0.5, "9": 1.5}, "payload_id": "a-1"},
        {"id": 2, "vector": [1.0, 0.5]},
    ]
