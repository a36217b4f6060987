"""Ports for processes that tests start."""

import atexit
import contextlib
import socket

MAX_TRIES = 20


def reserve_port() -> int:
    """A loopback port that the kernel gives to nobody else until the tests end, though a child can listen on it."""
    for _ in range(MAX_TRIES):
        # `freshet dev` takes its former port back unless the UDP port of that number is bound.
        reservation, mark = socket.socket(), socket.socket(type=socket.SOCK_DGRAM)
        atexit.register(reservation.close)
        atexit.register(mark.close)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        with contextlib.suppress(OSError):
            mark.bind(reservation.getsockname())
            return int(mark.getsockname()[1])
    raise OSError("no port is free for both TCP and UDP")
