# A shorter manual

## The problem

The manual had grown from 49,800 words at `78f40ed8` to 60,800, by `wc -w` of `docs/**/*.md`. The aim was 42,000, for a reader who is deciding whether to use Freshet,
with no limit left out and no tested example removed.

## What was done

| Step | Words |
|---|--:|
| Eight pages for contributors moved, unchanged, beside the code: formats, segments, ownership, a bad store, collection, sharing a node, testing and names | 13,500 |
| Passages of users' pages moved there too: the cache's policy, the routing of queries, thresholds of health, the vector index's parameters, and a backup's doubtful cases. Each left a summary | 2,900 |
| Cut, net of those summaries | 3,200 |

**So five sixths of the gain is a move, and not a cut.** The pages were terse already, and most of their length was limits and rules. What did go:

- Tables of flags, which `--help` has, and tables of metrics, which `/metrics` explains.
- The 21 refusals of an import, each with its remedy. The error gives the remedy, so the page keeps four kinds.
- Limits that were stated both on their own page and on the page of limits, and "this needs `format-8`" on seven pages.
- An `Idempotency-Key` in every Python and TypeScript example. A current SDK's call takes effect once without one.
- A configuration for Envoy that nobody had run.

The changelog went from 1,380 words to about 600, by leaving each feature's description to its page.

## Options that lost

| Option | Why |
|---|---|
| Deleting the pages on internals | The layouts and the rules for changing a format exist nowhere else |
| Putting them in the modules' comments | Their tables span crates, and each edit would rebuild a low crate |
| Dropping the rare exceptions to purges, copies and resends | They bound promises that tests check, and a deadline may bind someone by law |

## Checks

A script listed every name in backquotes that the old manual had, and that the new one, the crates' notes, `--help`, the metrics and the OpenAPI file all lacked.
Most were sample values. The headers that a keyless node checks, some fields of the status and one line of the log were real losses, and were put back. The script cannot see a lost sentence that names nothing.

Running the LangChain recipe with only the package that it names failed, since its stand-in model needs NumPy. The tests' environment had hidden that, and the page now says so.

The console's eleven tests passed in Chromium, and its screenshots show all that a namespace's page should have. On a terminal, `doctor` shows the running check and its time, but not how far it has come.
