# Profile-guided optimisation

Much of a small query's time goes to HTTP, JSON, routing and scheduling: long chains of small functions, with branches that nearly always go one
way. No single one is worth tuning by hand, but a compiler that knows the counts can inline and lay out all of them.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where does the profile come from? | Each build of the image or the wheel trains its own. | A stored profile. It is megabytes of binary that any change to a function silently makes stale, and only one version of LLVM reads it. |
| Which builds? | Only those two. | `cargo build`, which would need a second tool and three times as long. |
| Who offers the load? | A separate, ordinary build, which also runs the bucket emulator. | The counting program itself. The image's program has no generator. Nor can one profile serve both programs: Cargo's features change the names of symbols, by which counts are looked up. |
| What load? | Two runs of `freshet bench` of 20 s each: 128-d rows in memory, and 768-d rows on disk with vectors as JSON numbers. | The headline alone, which reads no disk. |

## Traps

- **A process saves its counts only when it exits in good order.** The benchmark kills its cluster, unless it is told to `--keep` the data.
- **Code that training never ran is compiled for size.** That would include the AVX2 kernels on a builder that has AVX-512, and all of keyword search.
  So the profile is merged with `--sparse`, which drops such functions from it, and LLVM's `-pgso=false` turns off favouring size. What each of the two
  is worth was not measured.
- **`RUSTFLAGS` replaces the flags in `.cargo/config.toml`.** The script adds its own with `--config` instead, and checks that they arrived.
- **The first load at 768 dimensions was too heavy** for a counting program: 39% of its queries were refused, so it trained the path of overload. Its rate is now under half of that.
