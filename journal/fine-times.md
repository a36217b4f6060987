# Times finer than a millisecond

## The problem
Python's clock has microseconds, and Go's and Java's have nanoseconds. A `datetime` cut both to milliseconds. So "write if newer" skipped a version that was 0.9 ms newer, and a delete took a row outside its bound.
[Two fixes failed](bugs/times_are_cut.md), and both kept the stored form. Exact operands made `Lt` of a row's own time delete it. A refusal on ties refused every replay. What is cut cannot be compared rightly, so it must be kept.

## The choices
| Choice | Rejected | Why |
|---|---|---|
| An attribute has one precision for life, and those from before `format-9` keep milliseconds | Widening an old one at its first fine time, as an `int` widens | Its old rows were cut, and nothing says by how much. That is the first failed fix again |
| Nanoseconds from 1688 to 2251, and microseconds beyond, in one ordered `i64` | Microseconds throughout | The same bug at a thousandth of the size, for Go, Java and pandas. Nanoseconds throughout end in 2262, and clients write `9999-12-31` for "never" |
| A second stored type, which clients know as `datetime` too | A new type that users must ask for | The default must be right |
| | One type, and a unit in the schema | An index's key is made from a value alone, with no schema at hand |
| Metadata lists such attributes beside the schema | A `precision` in every attribute's entry | A schema that is read from an upgraded node must still be accepted by one that is not, and a new field would be in nearly every reply |

## Where two precisions meet
- Values compare by their instant. So the rows of several namespaces merge as they are, and each namespace filters in its own way.
- Aggregates are merged by keys, which have no unit. That was nearly missed: `Max` over an old and a new namespace would have read milliseconds as nanoseconds. Such a query widens the old attribute for its own duration, as it does an `int` beside a `float`, and still cuts the operands there.
- `$ref_new` and `$select` cut their values if the compared attribute cuts. `Least`, `Greatest` and `Sub` take the finer. `Sub` is still whole milliseconds, and `Dist` has a fraction.
- An export marks the attributes that keep nanoseconds. An import declares all its others with `"precision": "ms"`, so that an export from any earlier release goes on comparing as it did.
- An import that meets a fine time declares `"precision": "ns"`, which a node refuses if it would cut. So the tool need not know which features are on.

## Cost
A time takes nine bytes in a row instead of six, and a column of them up to 20 more bits a row. That is by arithmetic. A node of `dae61b6f` refuses `precision`, so an export that has times is imported only once the nodes are upgraded.
