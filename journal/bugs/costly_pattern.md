# One request of 1.5 KB with a regular expression or a glob hung nodes

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `no_pattern_keeps_a_thread_from_other_requests` in `crates/freshet/tests/cluster/greedy/mod.rs`; `a_match_can_be_stopped_in_the_middle_of_a_text` in `crates/model/src/text/automaton.rs`; `a_pattern_that_would_fold_the_case_of_too_many_code_points_is_refused` in `crates/model/src/text/compiling.rs`

## How it showed

32 patterns that took 6 s each to compile, sent to `explain_query`, to the measurement of recall or in a write, silenced a node until it was evicted,
and then its successor. So did one long glob on a text of 2 MiB. In all four cases a bystander now loses no query.

## Cause

Patterns were compiled and matched on network threads, by library calls that cannot be interrupted. To ignore case, the compiler visits every code
point of every class, and its limit on size does not count that.

## Fix

- A pattern is parsed and its classes are weighed before it is compiled. One that would take over about a tenth of a second is refused.
- Explanations, measurements of recall, audits and writes compile in a lane, as queries did.
- Matching drives the lazy DFA a byte at a time, and counts each step and the memory that it remembers. So it stops when its client has gone, and
  leaves a network thread after 4 ms.
- A search also leaves a network thread before any single step that is counted at over 4 ms, such as analysing a long text. The first such step used
  to run there to its end.

## Cost

A new limit on case-insensitive patterns: about 32 classes that span all of Unicode, 16 such as `[\pL]`, or 200 such as `[\w-]`. Matching no longer
skips ahead to a literal, so it reads every byte, and `\b` in a text that is not ASCII is slower still. `explain_query` always changes thread.

## What failed

A limit on the pattern's size times the text's length was considered. One long row would then have made a harmless filter fail for the whole
namespace.

## Attempts to break it

Its script passes on a release build. Its test took a 503 for a refusal, which a pattern that compiles past the deadline also gets. It now requires the 400.
