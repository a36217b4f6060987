"""Ports for processes that tests start."""

import atexit
import socket


def reserve_port():
    """A loopback port that the kernel gives to nobody else until the tests end, though a child can listen on it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    atexit.register(reservation.close)
    return reservation.getsockname()[1]
