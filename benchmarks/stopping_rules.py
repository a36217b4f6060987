#!/usr/bin/env python3
"""Compares rules for when a search of clusters should stop, on exact distances and with no Freshet in it.

    stopping_rules.py trace FOLDER NAME ROWS QUERIES...   # .npy files, or a generated kind for ROWS
    stopping_rules.py compare FOLDER

`trace` walks through every cluster for each query, and records after each band the recall so far and
how satisfied each rule is. `compare` then gives each rule's cost at equal recall, in two ways: with
the best threshold for each class of query, and with the one threshold that suits all ordinary classes.
It needs numpy and faiss-cpu. journal/search-effort.md has the results.
"""
import multiprocessing, pickle, sys
from pathlib import Path

import faiss
import numpy as np

QUERIES, CLUSTER_ROWS, FIRST_CLUSTERS, GROWTH = 300, 192, 6, 1.25
DEPTHS, FILTERS = (1, 10, 100), ("none", "10%", "1%", "away")
random = np.random.default_rng(1)


def unit(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype("f4")


def generated(kind):
    """Rows, and the sets of queries by name."""
    normal = lambda *shape: random.normal(size=shape).astype("f4")
    if kind == "words":
        topics, words = unit(normal(1000, 256)), unit(normal(100_000, 256))
        rows = topics[random.integers(1000, size=150_300)]
        for _ in range(6):
            rows = rows + 0.5 * words[random.integers(len(words), size=len(rows))]
        return unit(rows[300:]), {"held-out": unit(rows[:300]), "terms": words[:300]}
    if kind == "noise":
        return unit(normal(50_000, 64)), {"held-out": unit(normal(300, 64))}
    assert kind == "topics", kind
    steps, directions = unit(normal(256, 128)), unit(normal(512, 128))
    centres = sum(np.roll(steps, -step, 0) for step in range(8)) / 8**0.5
    parts = [0.4 * centres[topic] + 0.35 * centres[random.integers(256, size=2000)] + 0.35 * unit(normal(2000, 128))
             + 0.75 * unit(normal(2000, 24)) @ np.roll(directions, -2 * topic, 0)[:24] for topic in range(256)]
    rows = unit(random.permutation(np.vstack(parts)))
    return rows[300:], {"held-out": rows[:300]}


def needed(distance, inner, outer, limit):
    radius = np.clip(np.sqrt(np.maximum(distance - limit, 0)), inner, outer) + 1e-9
    return (distance - limit + radius**2) / (2 * radius * np.sqrt(distance))


def satisfaction(nearest, reached, ahead, count):
    """What each rule makes of a walk: the clusters' best rows, their cosines, and what the rest need."""
    visited, rules = len(nearest), {}
    rules["fixed"] = np.log(visited / np.sqrt(visited + len(ahead)))
    arrivals = np.argsort(nearest) + 1.0
    for best in (8, 16, 32):
        rules[f"late-{best}"] = np.log(visited / arrivals[:best].mean())
    rules["late-16-rms"] = np.log(visited / np.sqrt((arrivals[:16] ** 2).mean()))
    rules["cosine"] = ahead[0]
    recent = reached[visited // 3:]
    mean, deviation = recent.mean(), recent.std() * (1 + 7 / visited) + 1e-6
    excess = (ahead - mean) / deviation
    rules["margin"] = excess[0]
    for name, halvings in (("risk", 2 * excess + 0.3 * np.maximum(excess, 0) ** 2), ("risk-exp", 2 * excess), ("risk-exp3", 3 * excess)):
        rules[name] = -np.log(np.exp2(-np.clip(halvings, -30, 100))[ahead <= 1].sum() / count + 1e-30)
    return rules


def walk(distance, inner, outer, matches, nearest, top, top_clusters, count):
    """One row for each band: the rows scored, the recall, and each rule's satisfaction."""
    left = np.flatnonzero(matches)
    left, taken, bands = left[np.argsort(distance[left])], left[:0], []
    while len(left):
        size = max(FIRST_CLUSTERS if not len(taken) else 4, int((GROWTH - 1) * len(taken)))
        taken, left = np.concatenate([taken, left[:size]]), left[size:]
        found = top[np.isin(top_clusters, taken)]
        seen = found if len(found) >= count else np.sort(nearest[taken])
        limit = seen[min(count, len(seen)) - 1]
        ahead = needed(distance[left], inner[left], outer[left], limit)
        order = np.argsort(ahead)
        left, ahead = left[order], ahead[order]
        reached = needed(distance[taken], inner[taken], outer[taken], nearest[taken])
        rules = satisfaction(nearest[taken], reached, ahead if len(left) else np.ones(1), count)
        is_over = not len(left) or ahead[0] > 1
        recall = min(1, (found <= top[count - 1]).sum() / count)
        bands.append([matches[taken].sum(), recall, len(taken), len(left), *(99 if is_over else it for it in rules.values())])
        if is_over:
            break
    return np.array(bands, "f4"), list(rules)


def trace_query(task):
    query, kind = task
    distances = np.maximum(2 - 2 * rows @ query, 0)
    to_centroids = ((centroids - query) ** 2).sum(1) + 1e-9
    if kind == "away":
        to_subjects = ((subjects - query) ** 2).sum(1)
        passes = (to_subjects > np.median(to_subjects))[subject_of]
    else:
        passes = lots < {"none": 2, "10%": 0.1, "1%": 0.01}[kind]
    distances[~passes] = np.inf
    top = np.argpartition(distances, 2000)[:2000]
    top = top[np.argsort(distances[top])]
    top = top[np.isfinite(distances[top])]
    clusters = (to_centroids, inner, outer, np.add.reduceat(passes.astype("i4"), starts), np.minimum.reduceat(distances, starts))
    return [walk(*clusters, distances[top], cluster_of[top], count) for count in DEPTHS]


def kmeans(points, count):
    means = faiss.Kmeans(points.shape[1], count, niter=6, max_points_per_centroid=40, min_points_per_centroid=1)
    means.train(points)
    return means.centroids, means.index.search(points, 1)[1][:, 0]


def trace(folder, name, source, *query_files):
    global rows, centroids, cluster_of, starts, inner, outer, subjects, subject_of, lots
    if source.endswith(".npy"):
        rows = unit(np.load(source).astype("f4"))
        queries = {Path(path).stem: unit(np.load(path).astype("f4")) for path in query_files}
        held_out = random.choice(len(rows), QUERIES, replace=False)
        queries["held-out"], rows = rows[held_out], np.delete(rows, held_out, 0)
    else:
        rows, queries = generated(source)
    if name.endswith("copies"):
        rows = np.tile(rows[::5], (10, 1))
        rows = unit(rows + 0.05 * unit(random.normal(size=rows.shape)))
    _, cluster_of = np.unique(kmeans(rows, len(rows) // CLUSTER_ROWS)[1], return_inverse=True)
    order = np.argsort(cluster_of, kind="stable")
    rows, cluster_of = rows[order], cluster_of[order]
    starts = np.searchsorted(cluster_of, np.arange(cluster_of[-1] + 1))
    centroids = np.stack([part.mean(0) for part in np.split(rows, starts[1:])])
    radii = np.split(np.linalg.norm(rows - centroids[cluster_of], axis=1), starts[1:])
    inner, outer = (np.array([np.quantile(it, share) for it in radii]) for share in (0.25, 1))
    (subjects, subject_of), lots = kmeans(rows, 64), random.random(len(rows))
    with multiprocessing.Pool(6) as pool:
        for label, vectors in queries.items():
            vectors = random.permutation(vectors)[:QUERIES]
            for kind in FILTERS if len(rows) > 400_000 else ("none", "10%", "away"):
                walks = pool.map(trace_query, [(it, kind) for it in vectors])
                for depth, count in enumerate(DEPTHS):
                    record = [it[depth][0] for it in walks], walks[0][0][1]
                    Path(folder, f"{name}.{label}.{kind}.{count}").write_bytes(pickle.dumps(record))


def curve(walks, column, thresholds):
    """The mean recall and rows scored at each threshold."""
    stops = [walk[np.minimum(np.searchsorted(np.maximum.accumulate(column(walk)), thresholds), len(walk) - 1)] for walk in walks]
    mean = np.mean(stops, 0)
    return mean[:, 1], mean[:, 0]


def compare(folder):
    classes = {path.name: pickle.loads(path.read_bytes()) for path in sorted(Path(folder).iterdir())}
    names = next(iter(classes.values()))[1]
    rules = {name: (lambda walk, at=at: walk[:, 4 + at]) for at, name in enumerate(names)}
    margin, risk, late = rules["margin"], rules["risk"], rules["late-16"]
    rules["risk and late"] = lambda walk: np.minimum((risk(walk) - 2.5) / 3, late(walk) - 1.2)
    rules["margin + late"] = lambda walk: margin(walk) + late(walk)
    thresholds = np.linspace(-8, 25, 2000)
    mean = lambda values: np.exp(np.mean(np.log(values)))
    for count in DEPTHS:
        print(f"top {count}: rows at 0.95 if tuned | one threshold for 0.92: rows, on topics, recall of rare words")
        chosen = [name for name in classes if name.endswith(f".{count}")]
        ordinary = [name for name in chosen if "terms" not in name and (count == 1 or "copies" not in name)]
        for rule, column in rules.items():
            curves = {name: curve(classes[name][0], column, thresholds) for name in chosen}
            reaches = lambda name, recall: np.argmax(curves[name][0] >= recall)
            tuned = mean([curves[name][1][reaches(name, 0.95)] for name in chosen])
            hardest = max(ordinary, key=lambda name: reaches(name, 0.92))
            at = reaches(hardest, 0.92)
            rows, on_topics = (mean([curves[name][1][at] for name in ordinary if part in name]) for part in ("", "topics"))
            rare = " ".join(f"{curves[name][0][at]:.2f}" for name in chosen if "terms.none" in name)
            print(f"  {rule:14} {tuned:6.0f} | {thresholds[at]:5.2f} {rows:6.0f} {on_topics:6.0f}  {rare}  set by {hardest}")


if __name__ == "__main__":
    {"trace": trace, "compare": compare}[sys.argv[1]](*sys.argv[2:])
