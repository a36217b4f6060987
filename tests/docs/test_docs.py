"""Links in the Markdown files lead somewhere, and their snippets work.

A `sh` or `python` block in README.md or docs/ is run if it names a port of `freshet dev`, or follows
the line `<!-- run -->`; but not if it follows `<!-- not run -->`. It runs in an empty folder with
the cluster's folder as `.freshet`. One file's shell blocks share a shell, and all files one cluster.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = [
    page
    for top in ROOT.iterdir()
    if top.name != "target" and not top.name.startswith(".")
    for page in ([top] if top.suffix == ".md" else top.rglob("*.md"))
    if not any(part.startswith(".") for part in page.relative_to(ROOT).parts)
]
BLOCK = re.compile(r"^(?:<!-- (run|not run) -->\n+)?```(\w*)\n(.*?)^```$", re.M | re.S)
DEV_URL = re.compile(r"http://(?:127\.0\.0\.1|localhost):808([0-2])")
# A reply that is an error fails the snippet.
SHELL_PRELUDE = 'set -euo pipefail\ncurl() { command curl --fail-with-body "$@"; }\n'


def name(page):
    return str(page.relative_to(ROOT))


def prose(page):
    return BLOCK.sub("", page.read_text())


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def snippets(page, language):
    return [
        code
        for marker, tag, code in BLOCK.findall(page.read_text())
        if tag == language and (marker == "run" or not marker and DEV_URL.search(code))
    ]


@pytest.mark.parametrize("page", sorted(PAGES), ids=name)
def test_relative_links_resolve(page):
    def is_broken(link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return not target.exists() or anchor and target.suffix == ".md" and anchor not in anchors(target)

    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    assert [link for link in links if ":" not in link and is_broken(link)] == []


def scripts():
    for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]:
        if shell := snippets(page, "sh"):
            yield pytest.param("bash", SHELL_PRELUDE + "".join(shell), id=f"{name(page)}-sh")
        for code in snippets(page, "python"):
            yield pytest.param(sys.executable, code, id=f"{name(page)}-python")


def test_the_readme_has_a_snippet_that_runs():
    assert snippets(ROOT / "README.md", "sh")


@pytest.mark.parametrize("interpreter, code", list(scripts()))
def test_snippets_run(interpreter, code, tmp_path):
    urls = os.environ["FRESHET_URLS"].split(",")
    (tmp_path / ".freshet").symlink_to(os.environ["CLUSTER_FOLDER"])
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    code = DEV_URL.sub(lambda match: urls[int(match[1])], code)
    environment = os.environ | {"FRESHET_URL": urls[0], "FRESHET_API_KEY": os.environ["TURBOPUFFER_API_KEY"]}
    subprocess.run([interpreter, "-c", code], cwd=tmp_path, env=environment, check=True, timeout=300)
