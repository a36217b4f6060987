#!/usr/bin/env python3
"""Draws docs/latency-against-load.svg from the table in journal/timings.md. It needs matplotlib."""

from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parent.parent
HEADING = "## Latency against load\n"


def measured_rows() -> list[list[str]]:
    section = (ROOT / "journal/timings.md").read_text().split(HEADING)[1].split("\n## ")[0]
    table = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("|")]
    return table[2:]


def main() -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "freshet"})
    figure, axes = pyplot.subplots(figsize=(7, 3.6), layout="constrained")
    lines: dict[str, dict[int, float]] = {"p50": {}, "p99": {}}
    for offered, refused, latencies, *_ in measured_rows():
        rate = int(offered.replace(",", ""))
        times = [float(time) for time in latencies.split("; ") if time != "missed"]
        for points, time in zip(lines.values(), times, strict=False):
            points[rate] = time
        if refused != "0":
            axes.text(rate, times[-1] * 1.2, f"{refused} refused", ha="right", fontsize=9)
    for name, points in lines.items():
        axes.plot(list(points), list(points.values()), marker="o", label=name)
    axes.set(xlabel="Queries offered a second", ylabel="Latency, ms", yscale="log", ylim=(1, 100))
    axes.set_yticks([1, 2, 5, 10, 20, 50, 100])
    for axis in [axes.xaxis, axes.yaxis]:
        axis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend(reverse=True, loc="upper left")
    figure.savefig(ROOT / "docs/latency-against-load.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
