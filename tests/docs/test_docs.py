"""Links in the Markdown files lead somewhere, and their snippets work.

A `sh` or `python` block in README.md or docs/ is run if it names a port of `freshet dev`, or follows
the line `<!-- run -->`; but not if it follows `<!-- not run -->`. Each page is followed as a newcomer
would: in order, in one shell, after the README's steps, and with nothing set that no page has set.
The operations guide starts a cluster of its own instead, on an emulated bucket.
An `output` block shows lines that the page's snippets must print.
"""

import contextlib
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from ports import reserve_port

ROOT = Path(__file__).parents[2]
PAGES = [
    page
    for top in ROOT.iterdir()
    if top.name != "target" and not top.name.startswith(".")
    for page in ([top] if top.suffix == ".md" else top.rglob("*.md"))
    if not any(part.startswith(".") for part in page.relative_to(ROOT).parts)
]
OPERATIONS = ROOT / "docs/operating/deploying.md"
GUIDES = [page for page in sorted(ROOT.glob("docs/**/*.md")) if page != OPERATIONS]
PROGRAMS = Path(shutil.which("freshet")).parent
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


def steps(page, marks=DEV_URL):
    """The page's runnable blocks, as one shell script."""
    script = ""
    for marker, tag, code in BLOCK.findall(page.read_text()):
        if tag in ("sh", "python") and (marker == "run" or not marker and marks.search(code)):
            script += code if tag == "sh" else f"python3 -c {shlex.quote(code)}\n"
    return script


@pytest.mark.parametrize("page", sorted(PAGES), ids=name)
def test_relative_links_resolve(page):
    def is_broken(link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return not target.exists() or anchor and target.suffix == ".md" and anchor not in anchors(target)

    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    assert [link for link in links if ":" not in link and is_broken(link)] == []


def test_the_lists_of_bugs_agree_with_their_files_and_tests():
    subprocess.run([sys.executable, ROOT / "scripts/list-bugs", "--check"], check=True)


def run(script, folder, **variables):
    """Runs a script, and then stops what it left running. `freshet` is not on its PATH."""
    path = os.pathsep.join([str(Path(sys.executable).parent), os.defpath])
    environment = {"PATH": path} | variables
    shell = subprocess.Popen(["bash", "-c", SHELL_PRELUDE + script], cwd=folder, env=environment, start_new_session=True)
    try:
        assert shell.wait(300) == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)


@pytest.mark.parametrize("page", [page for page in GUIDES if steps(page)], ids=name)
def test_a_page_can_be_followed_after_the_readme(page, tmp_path, capfd):
    urls = os.environ["FRESHET_URLS"].split(",")
    (tmp_path / ".freshet").symlink_to(os.environ["CLUSTER_FOLDER"])
    # The README reads the key from where `freshet serve` keeps it. The cluster of `freshet dev` stands in for that.
    (tmp_path / "freshet-data").mkdir()
    (tmp_path / "freshet-data/api-key").write_text(os.environ["TURBOPUFFER_API_KEY"])
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "target").mkdir()
    (tmp_path / "target/release").symlink_to(PROGRAMS)
    first_steps = steps(ROOT / "README.md")
    assert "examples/contract.py" in first_steps
    script = DEV_URL.sub(lambda match: urls[int(match[1])], first_steps + steps(page))
    # This stands in for the tools' default, which is the first port of `freshet dev`.
    run(script, tmp_path, FRESHET_URL=urls[0])
    printed = capfd.readouterr().out
    for _, tag, shown in BLOCK.findall(page.read_text()):
        assert tag != "output" or shown in printed


def test_the_readme_can_be_followed_on_the_server_that_it_starts(tmp_path, capfd):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    [command] = re.findall(r"^cargo run --release -- (.*)", (ROOT / "README.md").read_text(), re.M)
    address = f"127.0.0.1:{reserve_port()}"
    starting = f"{shlex.quote(str(PROGRAMS))}/freshet {command} --listen {address} >output &\n"
    starting += "until grep -qs 'ready at' output; do kill -0 $!; sleep 0.1; done\n"
    run(starting + DEV_URL.sub(f"http://{address}", steps(ROOT / "README.md")), tmp_path)
    assert "ninety days" in capfd.readouterr().out


def test_the_operations_guide_starts_a_cluster_and_watches_it(tmp_path, capfd):
    script = steps(OPERATIONS, re.compile(r"10\.0\.0\.7"))
    assert script.index("freshet node") < script.index("/admin/status")
    ports = {port: reserve_port() for port in ["8080", "8090"]}
    script = re.sub(r"(?:10\.0\.0\.7|0\.0\.0\.0):(\d+)", lambda match: f"127.0.0.1:{ports[match[1]]}", script)
    bucket = f"127.0.0.1:{reserve_port()}"
    setting_up = f"export PATH={shlex.quote(str(PROGRAMS))}:$PATH\nfreshet emulator --listen {bucket} --data bucket &\n"
    # The first node is slow to start, so that a step which does not wait for it fails every time.
    setting_up += 'freshet() { [ "$1" != node ] || sleep 2; command freshet "$@"; }\n'
    run(setting_up + script, tmp_path, AWS_ENDPOINT=f"http://{bucket}", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b")
    # A process that was started in the background can fail without failing the script.
    assert re.search(rf"^INDEXER .*\n.*:{ports['8090']}$", capfd.readouterr().out, re.M)
