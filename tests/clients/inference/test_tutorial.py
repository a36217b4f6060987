"""The tutorial prints what it shows."""

import contextlib
import io
import re
from pathlib import Path

ROOT = Path(__file__).parents[3]
PAGE = (ROOT / "docs/start/tutorial.md").read_text()


def blocks(text, language):
    return "".join(re.findall(rf"^```{language}\n(.*?)^```$", text, re.M | re.S))


def test_the_tutorial_goes_from_texts_to_a_reranked_search_and_survives_a_kill(models, serve, tmp_path, monkeypatch):
    (tmp_path / "examples").mkdir()
    (tmp_path / "examples/contracts").symlink_to(ROOT / "examples/contracts")
    (tmp_path / "examples/models.toml").write_text(models.file_text)
    monkeypatch.chdir(tmp_path)
    flags = re.search(r"^\$ freshet serve (.*)", PAGE, re.M)[1].split()
    names, address, printed = {}, "127.0.0.1:0", io.StringIO()
    for half in PAGE.split("`kill -9` the server"):
        with serve(tmp_path, *flags, "--listen", address) as (server, url), contextlib.redirect_stdout(printed):
            exec(blocks(half, "py").replace("http://127.0.0.1:8080", url), names)
            address = url.removeprefix("http://")
            server.kill()
    assert printed.getvalue() == blocks(PAGE, "output")
    assert "vector" not in blocks(PAGE, "py")
