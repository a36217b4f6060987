# A quicker release build: not reached

## The problem

A release build of `78f40ed8` took 35-37 CPU-minutes on a quiet machine, and 43 on a busy one. The aim was 60% of that. `server` took six times as long as `search`, which has more code.

The program's symbols, grouped by the unit that compiled them (`readelf -sW`), seemed to show why. The body of an `async fn` is compiled where it is awaited, as a generic function's is, and with it all that it
awaits, drops and decodes. So `server` held 7.6 MB of machine code, of which 0.9 was its own. `Bucket::put` was there five times, and `Head`'s decoder seven.

## What was tried

[A patch](prototypes/boxed-futures.patch), which applies to `640baf30`, has about 200 functions that another crate awaits return a boxed future, by the macro of the `async-recursion` crate. Each body is then compiled once, in its own
crate. It also drops the release's line tables. It was built once, on a machine that was busier still, and its tree had a few more features than `78f40ed8`.

| Compiled in | MB before | MB after | Of that, serde | CPU seconds after |
|---|--:|--:|--:|--:|
| `freshet`, whose time includes the link-time optimisation | 6.2 | 2.2 | 0.1 | 777 |
| `server` | 7.6 | 3.2 | 1.0 | 151 |
| `ownership` | 3.7 | 4.0 | 1.9 | 225 |
| `namespace` | 3.1 | 3.8 | 0.7 | 179 |
| `backup` | under 0.3 | 2.8 | 1.8 | 157 |
| `storage` | 1.3 | 2.2 | 1.2 | 140 |
| The program's text | 62.8 | 59.2 | | 2,554, against 2,577 |

**It gained nothing that could be measured,** so it was not kept. The code mostly moved. It also cost a warm query 2 allocations on top of 85, probably since callers boxed the roll call's future a second time, and a first write 18 on top of 441.

## The wrong guess, and what to try next

The guess was that most copies of a decoder came with the futures that call it, and would go with them. They did not. `backup` and `ownership` each instantiate `envelope::decode` for types that hold a `Head`, a `Schema` or a
`SegmentInfo`, and each type is compiled once for plain reading, once under `serde_ignored` and once more for `#[serde(flatten)]`. The crates that are mostly serde are the slow ones: `backup` has a fifth of `search`'s lines, and takes over twice as long.

So the decoders come first. Give each large type one decoder that is not generic, in its own crate, and have the messages and images that hold such a type call that one. Only then can boxing be judged. Time it on a quiet machine: here, the load alone
moves the total by a fifth.

## With the later features

`02939273` took 47 CPU-minutes, and `cargo install --git` of `902703e9`, from a local URL outside the checkout, took 50. That program served a write and a query. Both ran on a machine whose load was 40-70.
Of the first's 2,340 s in units, `freshet` with its link took 400, `server` 336, `ownership` 171, `namespace` 127 and `storage` 97, and all other projects' crates 720. Those alone are over half of the aim, so the decoders would not be enough. Nothing more was tried.
