"""Expressions in aggregates and groups, against Python's own arithmetic."""

import math
import operator
import random
from collections import defaultdict
from datetime import datetime, timedelta
from fractions import Fraction

import pytest

RANGES = {"int": range(-(2**63), 2**63), "uint": range(2**64)}
NUMBERS = ["int", "uint", "float"]
UNITS = ["year", "month", "day", "hour", "minute", "second"]
SCHEMA = {f"{kind}{n}": {"type": kind, "filterable": n == 1} for kind in [*NUMBERS, "datetime"] for n in (1, 2)}


def random_value(draw, kind):
    if kind == "datetime":
        start = draw.choice([datetime(1, 1, 1), datetime(1969, 12, 1), datetime(2024, 2, 1), datetime(9999, 10, 1)])
        return start + timedelta(milliseconds=draw.randrange(60 * 86_400_000))
    return {"int": draw.randint(-3000, 3000), "uint": draw.randrange(3000), "float": draw.randint(-3000, 3000) / 4}[kind]


def random_expression(draw, kind, depth):
    def operand(kind):
        return random_expression(draw, kind, depth - draw.choice([1, 1, 2]))

    if depth <= 0:
        return f"{kind}{draw.choice([1, 2])}"
    special = {"datetime": ["DateTrunc"], "uint": ["DatePart"] * 3, "int": ["elapsed"], "float": []}[kind]
    arithmetic = ["Add", "Sub", "Mul", "Div", "Cast"] if kind in NUMBERS else []
    name = draw.choice(["Least", "Greatest", *special, *arithmetic])
    if name == "elapsed":
        return ["Sub", operand("datetime"), operand("datetime")]
    if name == "Cast":
        return [name, kind, operand(draw.choice(NUMBERS))]
    if name.startswith("Date"):
        return [name, draw.choice(UNITS), operand("datetime")]
    other = random_value(draw, kind) if kind in NUMBERS and draw.random() < 0.4 else operand(kind)
    return [name, *draw.sample([operand(kind), other], 2)]


def evaluate(expression, row):
    """The value and its type. It raises an ArithmeticError where the query must be refused."""
    if isinstance(expression, str):
        return row[expression], expression[:-1]
    if not isinstance(expression, list):
        return expression, None
    name, first, second = expression
    right, kind = evaluate(second, row)
    if name == "DateTrunc":
        parts = right and [getattr(right, unit) for unit in UNITS[: UNITS.index(first) + 1]]
        return right and datetime(*parts, *[1] * (3 - len(parts))), kind
    if name == "DatePart":
        return right and getattr(right, first), "uint"
    if name == "Cast":
        if right is None or first == "float":
            return right and float(right), first
        return checked(int(Fraction(right) + Fraction(1 if right > 0 else -1, 2)), first)
    left, left_kind = evaluate(first, row)
    kind = kind or left_kind
    if (name, kind) == ("Sub", "datetime"):
        return left and right and (left - right) // timedelta(milliseconds=1), "int"
    if left is None or right is None:
        return None, kind
    divide = operator.truediv if kind == "float" else lambda left, right: int(Fraction(left, right))
    functions = {"Add": operator.add, "Sub": operator.sub, "Mul": operator.mul, "Div": divide, "Least": min, "Greatest": max}
    return checked(functions[name](left, right), kind)


def checked(value, kind):
    if not (math.isfinite(value) if kind == "float" else kind == "datetime" or value in RANGES[kind]):
        raise OverflowError
    return value, kind


def shown(value):
    return value.isoformat(timespec="microseconds") + "000Z" if isinstance(value, datetime) else value


def aggregated(functions, expression, rows):
    values = sorted(value for row in rows if (value := evaluate(expression, row)[0]) is not None)
    distinct = [shown(value) for value in sorted(set(values))]
    expected = {"Distinct": distinct, "CountDistinct": len(distinct), "Min": (distinct or [None])[0], "Max": (distinct or [None])[-1]}
    if "Sum" in functions:
        total = sum(map(Fraction, values))
        expected["Sum"] = float(total) if any(isinstance(value, float) for value in values) else total
        expected["Avg"] = pytest.approx(float(total / len(values)), rel=1e-14) if values else None
    return expected | {"rows": len(rows)}


def test_expressions_agree_with_a_plain_model_in_segments_and_in_the_tail(namespace):
    draw = random.Random(namespace.indexed)

    def write(ids, **rest):
        new = {id: {name: random_value(draw, name[:-1]) if draw.random() < 0.9 else None for name in SCHEMA} for id in ids}
        rows.update(new)
        return {"upsert_rows": [{"id": id} | {name: shown(value) for name, value in row.items()} for id, row in new.items()], **rest}

    rows, refused = {}, 0
    namespace.write(**write(range(700), schema=SCHEMA))
    namespace.try_write(**write(range(600, 800), deletes=list(range(0, 600, 9)))).ok()
    rows = {id: row for id, row in rows.items() if id >= 600 or id % 9}
    for _ in range(200):
        kind, key_kind = draw.choices([*NUMBERS, "datetime"], k=2)
        value, key = random_expression(draw, kind, 3), random_expression(draw, key_kind, 2)
        ids = draw.sample(sorted(rows), draw.choice([0, 3, 40, len(rows)]))
        matches = [rows[id] for id in ids]
        functions = ["Min", "Max", "Distinct", "CountDistinct"] + ["Sum", "Avg"] * (kind in NUMBERS)
        query = {"aggregate_by": {name: [name, value] for name in functions} | {"rows": ["Count"]}, "filters": ["id", "In", ids]}
        try:
            expected = aggregated(functions, value, matches)
            assert namespace.query(**query)["aggregations"] == expected, value
            query |= {"group_by": [{"key": key}], "top_k": draw.choice([2, 1000])}
            groups = defaultdict(list)
            for row in matches:
                groups[evaluate(key, row)[0]].append(row)
            keys = sorted(groups, key=lambda key: (key is not None, key))[: query["top_k"]]
            expected = [{"key": shown(key)} | aggregated(functions, value, groups[key]) for key in keys]
            assert namespace.query(**query)["aggregation_groups"] == expected, (key, value)
        except ArithmeticError:
            namespace.try_query(**query).refused(400)
            refused += 1
    assert 5 < refused < 60


@pytest.mark.parametrize(
    ("expression", "outcome"),
    [
        (["Add", "int1", 0], 2**63 - 1),
        (["Add", "int1", 1], "out of the range"),
        (["Div", "int2", -1], "out of the range"),
        (["Mul", "uint1", "uint1"], "out of the range"),
        (["Sub", "uint2", 1], "out of the range"),
        (["Mul", "float1", 10], "out of the range"),
        (["Div", "uint1", "uint2"], "divisor of zero"),
        (["Div", "float2", -0.0], "divisor of zero"),
        (["Cast", "int", "uint1"], "`Cast`"),
        (["Cast", "uint", "float2"], "`Cast`"),
        (["Cast", "int", ["Cast", "float", "int1"]], "`Cast`"),
        (["Cast", "int", "float2"], -3),
        (["Div", "uint1", 2.0], 2**63 - 1),
        (["Mul", "id", 3], 3),
        (["DatePart", "year", ["DateTrunc", "year", "datetime1"]], 0),
        (["Add", "int1", 0.5], "does not fit"),
        (["Add", "uint1", -1], "does not fit"),
        (["Sub", "datetime1", 1], "does not fit"),
        (["Add", 1, 2], "beside an attribute"),
        (["Add", "int1", "uint1"], "must be the same"),
        (["Add", "datetime1", "datetime1"], "not a number"),
        (["DateTrunc", "day", "datetime1"], "not a number"),
        (["DatePart", "day", "int1"], "not datetime"),
        (["DatePart", "week", "datetime1"], "week"),
        (["Cast", "string", "int1"], "Cast"),
        (["Pow", "int1", 2], "Greatest"),
        (["Add", "int1"], "operand"),
        (["Add", "tags", 1], "[]int, is not a number"),
        (["Add", "absent", 1], "not found"),
    ],
    ids=str,
)
def test_a_sum_at_the_edges_of_the_types_is_exact_or_refused(plain, expression, outcome):
    row = {"id": 1, "int1": 2**63 - 1, "int2": -(2**63), "uint1": 2**64 - 1, "uint2": 0, "float1": 1e308, "float2": -2.5}
    plain.write(upsert_rows=[row | {"datetime1": "0000-03-01", "tags": [1]}], schema=SCHEMA)
    reply = plain.try_query(aggregate_by={"x": ["Sum", expression]})
    if isinstance(outcome, str):
        reply.refused(saying=outcome)
    else:
        assert reply.ok()["aggregations"] == {"x": outcome}


def test_an_expression_has_a_limit_on_its_functions(plain):
    plain.write(upsert_rows=[{"id": 1}])
    expression = "id"
    for _ in range(32):
        expression = ["Add", expression, 1]
    assert plain.query(aggregate_by={"x": ["ApproxPercentile", expression, 1]})["aggregations"] == {"x": 33}
    plain.try_query(aggregate_by={"x": ["Sum", ["Add", 1, expression]]}).refused(400, saying="at most 32")
