"""The programs of docs/start/recipes.md, which assert their own results. tests/docs runs its shell commands."""

import os
import re
import subprocess
import sys
from pathlib import Path

PAGE = (Path(__file__).parents[3] / "docs/start/recipes.md").read_text()
URL = os.environ["FRESHET_URLS"].split(",")[0]
MATTER, OTHERS = PAGE.replace("http://127.0.0.1:8080", URL).split("\n## LangChain\n")


def program(text, language):
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", text, re.M | re.S)
    assert blocks
    return "".join(blocks)


def test_the_life_of_a_matter():
    subprocess.run([sys.executable, "-c", program(MATTER, "py")], check=True, timeout=600)


def test_langchain():
    subprocess.run([sys.executable, "-c", program(OTHERS, "py")], check=True, timeout=600)


def test_typescript_compiles_and_prints_what_its_last_line_shows(tmp_path):
    """NODE_PATH says where the SDK is installed, and TSC names the compiler."""
    source = program(OTHERS, "ts")
    (tmp_path / "recipe.mts").write_text(source)
    (tmp_path / "node_modules").symlink_to(Path(os.environ["NODE_PATH"]).resolve())
    compiler = [Path(os.environ["TSC"]).absolute(), "--strict", "--skipLibCheck", "--module", "nodenext", "--target", "es2022"]
    subprocess.run([*compiler, "recipe.mts"], cwd=tmp_path, check=True)
    printed = subprocess.check_output(["node", "recipe.mjs"], cwd=tmp_path, text=True, timeout=600)
    assert source.endswith(f"\n// {printed}")
