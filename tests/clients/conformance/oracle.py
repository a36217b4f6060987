"""The API's rules as plain Python over a dictionary of documents, and random inputs for them."""

import math
import operator
import struct
import uuid

DIMENSIONS = 12
DOMAINS = {
    "string": ["", "Z", "a", "ab", "b", "é", "\uffff", "😀"],
    "bool": [False, True],
    "int": [-(2**63), *range(-3, 40), 2**63 - 1],
    "uint": [0, 1, 2, 2**63, 2**64 - 1],
    "float": [-1e30, -1.5, -0.0, 0.0, 0.25, 3, 1e30],
    "uuid": [str(uuid.UUID(int=n)) for n in (0, 1, 256, 2**127)],
    "datetime": [
        f"{day}T00:00:00.000000000Z" for day in ("1492-10-12", "1970-01-01", "2024-03-02", "9999-12-31")
    ],
}
SCHEMA = {name: name for scalar in DOMAINS for name in (scalar, f"[]{scalar}")}
ORDERS = {"Lt": operator.lt, "Lte": operator.le, "Gt": operator.gt, "Gte": operator.ge}


def rank(value):
    """Null is below everything. Python orders strings by code point, which is UTF-8's order too."""
    return (0, 0) if value is None else (1, value)


def matches(document, filter):
    match filter:
        case ["And", parts]:
            return all(matches(document, part) for part in parts)
        case ["Or", parts]:
            return any(matches(document, part) for part in parts)
        case ["Not", part]:
            return not matches(document, part)
    name, test, operand = filter
    if test.startswith("Not"):
        return not matches(document, [name, test[3:], operand])
    value = document.get(name)
    elements = value if isinstance(value, list) else [] if value is None else [value]
    if test == "Eq":
        return value == operand
    if test in ORDERS:
        return ORDERS[test](rank(value), rank(operand))
    if test.startswith("Any"):
        return any(ORDERS[test[3:]](element, operand) for element in elements)
    return any(element in (operand if isinstance(operand, list) else [operand]) for element in elements)


def distance(metric, left, right):
    if metric == "euclidean_squared":
        return math.dist(left, right) ** 2
    norms = math.hypot(*left) * math.hypot(*right)
    return 1 - sum(map(operator.mul, left, right)) / norms if norms else 1


def random_vector(random):
    numbers = [random.gauss(0, 1) for _ in range(DIMENSIONS)]
    return list(struct.unpack(f"{DIMENSIONS}f", struct.pack(f"{DIMENSIONS}f", *numbers)))


def random_value(random, name):
    domain = DOMAINS[name.removeprefix("[]")]
    if random.random() < 0.2:
        return None
    return random.choices(domain, k=random.randrange(4)) if name.startswith("[]") else random.choice(domain)


def random_filter(random, ids, depth=0):
    if depth < 3 and random.random() < 0.35:
        parts = [random_filter(random, ids, depth + 1) for _ in range(random.choice([0, 1, 2, 2, 2, 3]))]
        return ["Not", parts[0]] if len(parts) == 1 else [random.choice(["And", "Or"]), parts]
    name = random.choice(["id", *SCHEMA])
    domain = ids if name == "id" else DOMAINS[name.removeprefix("[]")]
    one, several = random.choice(domain), random.choices(domain, k=random.randrange(4))
    if name.startswith("[]"):
        forms = [(["Eq", "NotEq"], None), (["In", "NotIn", "ContainsAny", "NotContainsAny"], several)]
        forms += [(["In", "NotIn", "Contains", "NotContains", *(f"Any{order}" for order in ORDERS)], one)] * 2
    else:
        tests = ["Eq", "NotEq", *ORDERS]
        forms = [(tests, one), (tests, one), (tests, None), (["In", "NotIn"], several)]
    tests, operand = random.choice(forms)
    return [name, random.choice(tests), operand]
