#!/usr/bin/env python3
"""The soak, with no faults and with about 40 new names of one row a second. It has the same arguments and rules.

fast_churn.py target/release/freshet target/churn --minutes 30
"""

import time
import uuid

import soak

CLIENTS = 40


def churn(cluster: soak.Cluster, client: int) -> None:
    name, end = f"brief-{client}-{uuid.uuid4().hex}", time.monotonic() + 1
    soak.write(cluster, name, [0])
    cluster.insist("DELETE", f"/v2/namespaces/{name}")
    time.sleep(max(0, end - time.monotonic()))


def strike(cluster: soak.Cluster) -> None:
    time.sleep(1)


if __name__ == "__main__":
    soak.CHURNING_CLIENTS, soak.churn, soak.strike = CLIENTS, churn, strike
    soak.main()
