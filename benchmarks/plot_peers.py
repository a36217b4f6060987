#!/usr/bin/env python3
"""Draws docs/queries-against-recall.svg from the table in journal/beside-the-peers.md. It needs matplotlib."""

from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parent.parent
HEADING = "## On a busy machine\n"
CORES = 4
PANELS = {"Without writes": 3, "During writes": 4}


def rows_by_system() -> dict[str, list[list[str]]]:
    section = (ROOT / "journal/beside-the-peers.md").read_text().split(HEADING)[1].split("\n## ")[0]
    table = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("|")]
    systems: dict[str, list[list[str]]] = {}
    for row in table[2:]:
        systems.setdefault(row[0], []).append(row)
    return systems


def main() -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "freshet"})
    figure, panels = pyplot.subplots(ncols=2, sharey=True, figsize=(7.5, 3.8), layout="constrained")
    for axes, (title, column) in zip(panels, PANELS.items(), strict=True):
        for (system, rows), marker in zip(rows_by_system().items(), "Dos^", strict=True):
            recalls = [float(row[1]) for row in rows]
            rates = [int(row[column].replace(",", "")) / CORES for row in rows]
            axes.plot(recalls, rates, marker=marker, label=system)
        axes.set(title=title, xlabel="Recall", xlim=(0.96, 1.003), ylim=(0, 2200))
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.grid(alpha=0.3)
    panels[0].set_ylabel("Queries a second, for each core")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=4, frameon=False, fontsize=9)
    figure.savefig(ROOT / "docs/queries-against-recall.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
