"""What the comparison needs of a database that runs in processes of its own."""

import contextlib
import os
import socket
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path

from workload import Query, Rows

# How hard a search tries. Its meaning is the service's own.
Setting = int


class Client(ABC):
    """One connection."""

    @abstractmethod
    def search(self, query: Query, setting: Setting) -> list[int]: ...

    @abstractmethod
    def write(self, tenant: int, rows: Rows) -> None: ...


class Service(ABC):
    name: str
    pid: int
    # Ladders of settings, each from the cheapest to the most thorough.
    ladders: Sequence[Sequence[Setting]]

    @abstractmethod
    def connect(self) -> Client: ...

    @abstractmethod
    def load(self, tenant: int, rows: Rows) -> None:
        """Returns once the rows are indexed."""

    @abstractmethod
    def stop(self) -> None: ...

    def cpu_seconds(self) -> float:
        """Of its processes, with those that have ended."""
        ticks = 0
        for pid in family(self.pid):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def pin(self, cores: set[int]) -> None:
        for pid in family(self.pid):
            for thread in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)


def family(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from family(int(child))


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])
