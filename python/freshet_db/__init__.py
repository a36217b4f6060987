"""Starts a private Freshet server, for tests and notebooks.

    with freshet_db.serve() as server:
        client = turbopuffer.Turbopuffer(base_url=server.url, api_key=server.api_key)

The server is the `freshet` program of this wheel, in a process of its own. It ends when this one does.
"""

from __future__ import annotations

import importlib.metadata
import os
import secrets
import shutil
import subprocess
import tempfile
import threading
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import IO

__all__ = ["Server", "ServerError", "serve"]

_READY = "ready at "
_START_LIMIT_SECONDS = 120
# Past this the server is killed, which loses nothing.
_STOP_LIMIT_SECONDS = 30
_LOG_LINES_IN_ERROR = 20


class ServerError(RuntimeError):
    """The server did not start. The message ends with its log."""


class Server:
    """A running server. It runs until `stop`, the end of its `with` block, or the end of this program."""

    def __init__(self, process: subprocess.Popen[str], scratch: Path, keeps_data: bool, api_key: str) -> None:
        self.url = ""
        self.api_key = api_key
        self.log = scratch / "log"
        self._stop = weakref.finalize(_PROGRAM_LIFETIME, _end, process, scratch, keeps_data, os.getpid())

    def stop(self) -> None:
        """Waits for the server to end, and deletes its data unless `serve` was given a folder."""
        self._stop()

    def __enter__(self) -> Server:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


# A client holds only the URL, so a server must outlive the last reference to its `Server`.
_PROGRAM_LIFETIME = Server


def serve(data: str | os.PathLike[str] | None = None, *, flags: Sequence[str] = ()) -> Server:
    """Starts a server on a free port of 127.0.0.1, with a new key, and returns once it is ready.

    Rows are kept in the folder `data`, or else in a temporary one. `flags` are further flags of `freshet serve`.
    """
    program, api_key = _program(), secrets.token_hex(24)
    scratch = Path(tempfile.mkdtemp(prefix="freshet-"))
    folder = scratch / "data" if data is None else Path(data).expanduser()
    command = [program, "serve", f"--data={folder}", "--listen=127.0.0.1:0", "--stop-with-stdin", *flags]
    # A FRESHET_BUCKET that was meant for other tools must not lead a test to real data.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("FRESHET_")}
    with open(scratch / "log", "w") as log:
        # In a session of its own, it is spared the Ctrl-C that interrupts a notebook's cell.
        process = subprocess.Popen(
            command,
            env={**environment, "FRESHET_ADMIN_KEY": api_key},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
            start_new_session=True,
        )
    server = Server(process, scratch, data is not None, api_key)
    deadline = threading.Timer(_START_LIMIT_SECONDS, process.kill)
    deadline.start()
    try:
        assert process.stdout is not None
        server.url = _await_url(process.stdout, server.log)
    except BaseException:
        server.stop()
        raise
    finally:
        deadline.cancel()
    return server


def _program() -> str:
    """The program is found through pip's record, since its folder need not be on the PATH."""
    [program] = (file for file in importlib.metadata.files("freshet-db") or () if file.name == "freshet")
    return str(program.locate())


def _await_url(output: IO[str], log: Path) -> str:
    for line in output:
        if line.startswith(_READY):
            return line[len(_READY) :].strip()
    last_lines = log.read_text(errors="replace").splitlines()[-_LOG_LINES_IN_ERROR:]
    raise ServerError("\n".join(["the server did not start:", *last_lines]))


def _end(process: subprocess.Popen[str], scratch: Path, keeps_data: bool, starter_pid: int) -> None:
    # A forked child inherits this, and the server is not its to end.
    if os.getpid() != starter_pid:
        return
    if keeps_data:
        process.terminate()
    else:
        process.kill()
    try:
        process.communicate(timeout=_STOP_LIMIT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        process.communicate()
    shutil.rmtree(scratch)
