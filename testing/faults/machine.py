#!/usr/bin/env python3
"""Runs one process of a cluster that spans machines, and injects the faults that need no other machine.

    machine.py --seconds 600 --disk /cache -- freshet node --cache-dir /cache ...

It prints a line for each fault, and CRASH if the process ends unasked. When the time is up the process
runs on, unharmed. Partitions, slow links, slow disks and losses of power must come from outside.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

PROCESS_FAULTS = ["kill", "terminate", "pause", "pause"]
DISK_FAULTS = ["empty-disk", "old-disk", "damaged-disk"]
# Each names a share in the emulator's fault profile.
BUCKET_FAULTS = ["slow", "unavailable", "conflict", "dropped_reply", "late_put"]
KEYS = ["", "", "", "roster", "heads/", "/log/", "/segments/"]
DAMAGE_STRIDE = 8192
DAY = 86_400


def note(what):
    print(f"{time.monotonic():.3f} {what}", flush=True)


def any_length():
    """Some faults end around the time of an eviction, most after a takeover, and a few much later."""
    return random.uniform(*random.choices([(0.1, 2), (2, 6), (11, 20)], [50, 47, 3])[0])


def swap_with_spare(disk):
    """Puts back the disk that was taken out last time. The first spare is empty."""
    spare, aside = disk.with_suffix(".spare"), disk.with_suffix(".aside")
    shutil.rmtree(aside, ignore_errors=True)
    for directory in (disk, spare):
        directory.mkdir(exist_ok=True)
    disk.rename(aside)
    spare.rename(disk)
    aside.rename(spare)


def damage(disk):
    for path in filter(Path.is_file, disk.rglob("*")):
        data = bytearray(path.read_bytes())
        for _ in range(-(-len(data) // DAMAGE_STRIDE)):
            data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        path.write_bytes(data)


def move_clock(end):
    """The time of day is wrong by up to a day, about half of the time."""
    while time.monotonic() < end:
        jump = random.uniform(-DAY, DAY)
        note(f"clock {jump:.0f}")
        for step in (jump, -jump):
            time.clock_settime(time.CLOCK_REALTIME, time.time() + step)
            time.sleep(random.uniform(5, 25))


class Machine:
    def __init__(self, options):
        self.options = options
        self.start()

    def start(self):
        with open(self.options.log, "ab") as log:
            self.process = subprocess.Popen(self.options.command, stdout=log, stderr=log)

    def rest(self, seconds):
        time.sleep(seconds)
        if self.process.poll() is not None:
            note(f"CRASH {self.process.returncode}")
            self.start()

    def set_profile(self, profile):
        body = json.dumps({"all": profile}).encode()
        url = f"{self.options.emulator}/_control/faults"
        urllib.request.urlopen(urllib.request.Request(url, body, {"content-type": "application/json"}, method="PUT"))

    def strike(self, fault, length):
        note(f"fault {fault} {length:.1f}")
        if fault in BUCKET_FAULTS:
            self.set_profile({f"{fault}_share": random.choice([0.1, 0.3, 0.6]), "key_contains": random.choice(KEYS)})
            time.sleep(length)
            self.set_profile({})
        elif fault == "pause":
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(length)
            self.process.send_signal(signal.SIGCONT)
        else:
            # An orderly stop leaves more on the disk.
            is_orderly = fault == "terminate" or (fault in DISK_FAULTS and random.random() < 0.3)
            self.process.send_signal(signal.SIGTERM if is_orderly else signal.SIGKILL)
            self.process.wait()
            if fault == "empty-disk":
                shutil.rmtree(self.options.disk, ignore_errors=True)
            elif fault == "old-disk":
                swap_with_spare(self.options.disk)
            elif fault == "damaged-disk":
                damage(self.options.disk)
            time.sleep(length)
            self.start()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, required=True, help="how long the faults last")
    parser.add_argument("--after", type=float, default=0, help="seconds before they begin")
    parser.add_argument("--gap", type=float, default=20, help="mean seconds between faults")
    parser.add_argument("--log", default=os.devnull, help="the file for the process's output")
    parser.add_argument("--disk", type=Path, help="a node's cache folder")
    parser.add_argument("--emulator", metavar="URL", help="the process is the emulator, at this address")
    parser.add_argument("--move-clock", action="store_true", help="also sets this machine's time of day; needs root")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    machine = Machine(options)
    machine.rest(options.after)
    end = time.monotonic() + options.seconds
    if options.move_clock:
        threading.Thread(target=move_clock, args=[end], daemon=True).start()
    faults = ["kill", "pause", *BUCKET_FAULTS * 2] if options.emulator else PROCESS_FAULTS
    faults = faults + DISK_FAULTS if options.disk else faults
    while True:
        machine.rest(random.uniform(0.2, 1.8) * options.gap)
        if time.monotonic() < end:
            machine.strike(random.choice(faults), any_length())


if __name__ == "__main__":
    main()
