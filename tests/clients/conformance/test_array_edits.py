"""`$add` and `$remove` in patches."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest


def edited(old, edit):
    kept = [element for element in old or [] if element not in edit.get("$remove", [])]
    new = kept + [element for element in dict.fromkeys(edit.get("$add", [])) if element not in kept]
    return new if new or old is not None else None


@pytest.mark.parametrize("elements", [list("abcde"), [-1, 0, 1, 2**62]], ids=["strings", "numbers"])
def test_edits_agree_with_a_plain_model(namespace, elements):
    draw = random.Random(0)

    def some():
        return draw.choices(elements, k=draw.randrange(4))

    def edit():
        return {key: some() for key in draw.sample(["$add", "$remove"], draw.choice([1, 2]))}

    model = {id: some() if id % 3 else None for id in range(60)}
    namespace.write(upsert_rows=[{"id": id, "acl": acl, "n": 0} for id, acl in model.items()])
    for _ in range(4):
        ids, selected, common = draw.sample(range(60), 20), draw.sample(range(60), 20), edit()
        edits = [edit() for _ in ids]
        namespace.write(
            patch_by_filter={"filters": ["id", "In", selected], "patch": {"acl": common}},
            patch_rows=[{"id": id, "acl": edit} for id, edit in zip(ids[:10], edits[:10], strict=True)],
            patch_columns={"id": ids[10:], "acl": edits[10:]},
        )
        for id, change in [*((id, common) for id in selected), *zip(ids, edits, strict=True)]:
            model[id] = edited(model[id], change)
        assert {row["id"]: row.get("acl") for row in namespace.rows(filters=["n", "Eq", 0])} == model
        assert namespace.ids(filters=["acl", "Contains", elements[0]]) == [id for id, acl in model.items() if elements[0] in (acl or [])]


def test_edits_that_race_lose_nothing(plain):
    plain.write(upsert_rows=[{"id": 1, "acl": list(range(40))}])
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda n: plain.write(patch_rows=[{"id": 1, "acl": {"$remove": [n], "$add": [n + 40]}}]), range(40)))
    assert sorted(plain.rows()[0]["acl"]) == list(range(40, 80))


def test_a_condition_sees_the_edited_array_as_the_incoming_value(plain):
    plain.write(upsert_rows=[{"id": 1, "lead": "ann", "acl": ["ann", "bo"]}])
    for name in ["ann", "bo"]:
        plain.write(patch_rows=[{"id": 1, "acl": {"$remove": [name]}}], patch_condition=["lead", "In", {"$ref_new": "acl"}])
    assert plain.rows()[0]["acl"] == ["ann"]


def test_an_edit_that_is_not_of_an_array_in_a_patch_is_refused(plain):
    row = {"id": 1, "acl": ["a"], "title": "a"}
    plain.write(upsert_rows=[row])
    plain.try_write(upsert_rows=[{"id": 1, "acl": {"$add": ["b"]}}]).refused(400, saying="`acl`")
    plain.try_write(patch_rows=[{"id": 1, "title": {"$add": ["b"]}}]).refused(400, saying="`title` has type string")
    for edit in [{}, {"$add": "b"}, {"$add": [1]}, {"$remove": [None]}, {"$add": [["b"]]}, {"$add": ["b"], "$pop": ["a"]}]:
        plain.try_write(patch_rows=[{"id": 1, "acl": edit}]).refused(400, saying="`acl`")
    assert plain.rows() == [row]
