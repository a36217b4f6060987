"""Means, percentiles and distinct values, against Python's own arithmetic."""

import math
import random
from fractions import Fraction

import pytest

VALUES = {
    "int": lambda: random.randint(-(2**63), 2**63 - 1) >> random.randrange(64),
    "uint": lambda: 2**64 - 1 - random.randrange(5),
    "float": lambda: random.choice([0.0, 1.7e308, random.uniform(-3, 3), random.uniform(100, 101)]),
}
QUANTILES = [0, 0.3, 0.5, 0.99, 1]


def check(got, rows):
    values = sorted(row["n"] for row in rows if row["n"] is not None)
    assert (got["Distinct"], got["CountDistinct"]) == (sorted(set(values)), len(set(values)))
    if not values:
        assert got["Avg"] is None and got["0.5"] is None
        return
    assert got["Avg"] == pytest.approx(float(sum(map(Fraction, values)) / len(values)), rel=1e-14)
    assert (got["0"], got["1"]) == (float(values[0]), float(values[-1]))
    for quantile in QUANTILES[1:]:
        assert got[str(quantile)] == pytest.approx(values[math.ceil(quantile * len(values)) - 1], rel=0.01)


@pytest.mark.parametrize("kind", VALUES)
def test_aggregates_agree_with_a_plain_model_in_segments_and_in_the_tail(namespace, kind):
    def row(id):
        return {"id": id, "court": "abc"[id % 3], "n": VALUES[kind]() if id % 3 and id % 7 else None}

    first, second = [row(id) for id in range(900)], [row(id) for id in range(800, 1000)]
    namespace.write(upsert_rows=first, schema={"n": kind})
    namespace.try_write(upsert_rows=second, deletes=list(range(50))).ok()
    rows = first[50:800] + second[:150]
    aggregates = {name: [name, "n"] for name in ["Avg", "Distinct", "CountDistinct"]}
    aggregates |= {str(quantile): ["ApproxPercentile", "n", quantile] for quantile in QUANTILES}
    query = {"aggregate_by": aggregates, "filters": ["id", "Lt", 950]}
    check(namespace.query(**query)["aggregations"], rows)
    groups = namespace.query(**query, group_by=[{"where": "court"}])["aggregation_groups"]
    assert [group["where"] for group in groups] == ["a", "b", "c"]
    for group in groups:
        check(group, [row for row in rows if row["court"] == group["where"]])
    assert namespace.query(aggregate_by={"all": ["Distinct", "court"]})["aggregations"] == {"all": ["a", "b", "c"]}


def test_an_aggregate_that_cannot_be_worked_out_is_refused_by_name(plain):
    plain.write(upsert_rows=[{"id": 1, "n": 1, "court": "a", "tags": ["a"]}])
    for aggregate, saying in [
        (["Avg", "court"], "not a number"),
        (["ApproxPercentile", "court", 0.5], "not a number"),
        (["ApproxPercentile", "n", 50], "from 0 to 1"),
        (["ApproxPercentile", "n"], "quantile"),
        (["Distinct", "tags"], "array"),
        (["Sum", 1], "attribute"),
    ]:
        plain.try_query(aggregate_by={"x": aggregate}).refused(saying=saying)


def test_a_percentile_takes_the_rank_that_its_decimal_share_names(namespace):
    namespace.try_write(upsert_rows=[{"id": rank, "n": 2.0**rank} for rank in range(1, 101)]).ok()
    for rank in range(1, 101):
        shares = {"at": rank / 100, "just under": (rank - 0.1) / 100, "well under": (rank - 0.9) / 100}
        aggregates = {label: ["ApproxPercentile", "n", share] for label, share in shares.items()}
        assert namespace.query(aggregate_by=aggregates)["aggregations"] == dict.fromkeys(shares, 2.0**rank)


def test_the_mean_of_equal_values_is_that_value(namespace):
    values = [0.1, 0.7, -1 / 3, 1.7e308, 5e-324]
    namespace.write(upsert_rows=[{"id": id, "kind": id % 5, "n": values[id % 5]} for id in range(15)])
    groups = namespace.query(aggregate_by={"mean": ["Avg", "n"]}, group_by=["kind"])["aggregation_groups"]
    assert [group["mean"] for group in groups] == values
