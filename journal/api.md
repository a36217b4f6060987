# The API: parsing, binding, and what the contract leaves open

## The problem

A JSON value has no type until it meets a schema, and the schema that counts is the one at the write's place in the log.
`[1, 2]` may be a vector, `[]int`, `[]uint` or `[]float`; a string may be text, a uuid, a date or a base64 vector. A write
is bound before it queues, and again in the namespace's serial commit path if the schema has changed meanwhile, so binding
should be as little work as possible.

A request is therefore read twice. **Parsing** runs on the connection's thread and checks all that needs no schema.
**Binding** types the values and hands out `Arc`s. Rows are held by column, so an attribute is looked up once for each
batch, and a column that looks like vectors is decoded at parse time in case it turns out to be one.

## Measurements

`cargo bench -p freshet-api`, best of 15 rounds, on a heavily loaded machine. Numbers have 17 digits, as JavaScript sends
them. A query has a two-clause filter; a write has 10 rows of 3 attributes. In microseconds:

| | 128-d base64 | 128-d numbers | 768-d base64 | 768-d numbers |
|---|---|---|---|---|
| Query: parse and bind | 1.7 | 7.5 | 3.4 | 41 |
| Query, only as a `serde_json::Value` | 0.8 | 5.6 | 1.3 | 29 |
| Write: parse | 14 | 90 | 31 | 550 |
| Write, only as a `serde_json::Value` | 5.9 | 57 | 13 | 366 |
| **Write: bind** | **3.1** | **3.2** | **3.4** | **3.2** |
| Reply of 10 rows | 1.1 | 1.1 | 1.1 | 1.2 |

Binding does not grow with the vectors, and 4,000 such batches take 1.3% of a core. (`f16` vectors are the exception:
they are rounded while binding. That was not timed.) The `Value` rows decode no base64 and check nothing.

**A wrong guess:** that avoiding a `Value` tree would be the large gain. For numbers we are *slower* than the tree. The
time goes into the digits, and serde_json's default float parser is quick because it does not round correctly.

| One 768-d vector as numbers | us | The nearest `f32`? |
|---|---|---|
| serde_json into `Vec<f32>` | 24 | not always: it goes through an approximate `f64` |
| The same with `--features serde_json/float_roundtrip` | 38 | yes |
| **Skip it as a `RawValue`, then `fast-float2`** (a whole query; 47 in the run that gave 38) | 41 | yes |

One pass with `float_roundtrip` would save about a fifth, but only where the value is known to be a vector before it is
read. It also cannot tell `1e20` from a 21-digit integer, which type inference must. We kept raw text, which is one
mechanism for everything. Clients that care should send base64, which is 12 times cheaper at 768 dimensions. base64's
SIMD engine took the 768-d write from 45 us to between 31 and 41 in three later runs (72b7045).

## Hostile bodies

The fuzzer passed from the start, and said nothing about cost. Bodies built by hand to be expensive did. Each ran once
through `parse_*` and `bind` in a throwaway release program; memory is the rise in peak resident size.

| Body | First version (a462b59) | After 6562d86 |
|---|---|---|
| 16 filters nested 32 deep around long lists, 127 MiB | 52 s, 1.6 GiB | refused at once; the largest allowed (16 MiB) takes 0.8 s, 208 MiB |
| A 200 MiB string of control characters where a list belongs | 13 s, 2.4 GiB | refused in 31 ms; the largest allowed (47 MiB) takes 3.2 s, 564 MiB |
| 100 million zeros in one array | 1.7 s, 200 MiB | 2.6 s, nothing |
| 16 million `0` cells, 38 MiB: a valid write | 2.8 s, 1.1 GiB | the same |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

The first parser split each level of a filter into raw parts, which is simple and rescans the text once for each level.
It is now one visitor. The second row is serde quoting the unexpected string, escaped, into its error.

**The last row is still true.** Two bytes of JSON become a 32-byte cell and then a 32-byte attribute. The bound on values
caps that for each list of a write, and a lower one would refuse honest batches of a million rows. A node used to count
only the body's 38 MiB against its memory; it now counts an estimate of the parsed write, up to the size of the largest
body, so such writes take turns. Nothing is counted while one is still being parsed.

## What the contract leaves open

| Case | Choice | Why |
|---|---|---|
| `schema` alone on a missing namespace | 200, creates nothing | `create_namespace` exists for that, and a write is never a 404 without it |
| A write with no operation at all | 400 | It is a bug in the caller |
| A vector declared with no metric | Refused if the write creates the namespace | The metric cannot change later, so a default would be a trap |
| `distance_metric` with no vectors | Ignored in a write, refused in a query | Callers send it with every write; in a query it asserts something false |
| One uuid in two spellings | A duplicate | Checked again after typing, for uuid namespaces only |
| `1.5` against an `int`, `-1` against a `uint` | Refused | Rounding the bound would hide a wrong attribute or a wrong type |
| Null inside `In` | Refused | Either reading surprises someone |
| `[]` before the attribute has a type | Reads back as null | There is no column to put it in, and older documents are null anyway |
| A declaration that omits `filterable` | Leaves it alone | A schema repeated on every write must not undo an update |
| A schema as the GET or metadata returns it | Accepted as a declaration | It is the obvious way to clone one |
| `9999-12-31T23:59:59Z` | Accepted | It is the usual "never". jiff's instants end a day earlier, so dates go through civil time |
| A distance or a sum that overflows | The largest finite number | JSON has no infinity, and `null` breaks the caller's sort |

## The OpenAPI description

utoipa derives schemas from types, but the parser's types are mostly `RawValue`, so nearly every field would have needed
an override that nothing checks. The description is built in code from the parser's own constants, and held from both
sides: a test compares each request object with the fields that serde lists when it refuses an unknown one, and
schemathesis validates every reply against it.

## What the checks found

- **Conformance** (`scripts/test conformance`) found nothing on its first run against a cluster. Its "tail" corpus was
  suspect, though: an idle namespace is indexed within seconds, sooner than 250 queries finish. That case now runs on a
  cluster with no indexer, and the mixed case writes before every query.
- **The mutation fuzzer** ran 3 million cases with no failure, 375,749 of them accepted by some parser
  (`FRESHET_FUZZ_CASES=3000000 FRESHET_FUZZ_SEED=1 cargo test -p freshet-api --test wire fuzz -- --nocapture`).
- **schemathesis** saw no 5xx in 7,794 requests, but counting statuses showed that only 29 writes and 8 queries had been
  accepted. It tests the parser, not the engine. `tests/clients/fuzz/test_mutations.py` was added for that: valid requests
  with extreme values, of which at least a quarter must succeed.
- **The SDKs' own live tests** were run once, and are not kept here. Of TypeScript's 23, 13 pass. Six need text search;
  the other four expect the hosted service's defaults for `full_text_search` (two), ten existing namespaces, and a query
  slower than 2 ms. Python's failures were text search, customer-managed keys, billing figures, tests of the client alone, and one module that did not import.
- LlamaIndex's store could not be installed from the package index, so only its `full_text_search` declaration is tested. We have since written [a small one](../examples/llamaindex.py), which the tests run under LlamaIndex.
- A request that is not valid HTTP is answered by hyper with an empty 400, not with our error body.
