# A mistake in the key file kept a key that was commented out, or took a key's limits off

- **Status:** fixed
- **Harm:** security
- **Test:** `no_entry_inside_a_block_comment_is_admitted` and `a_stray_header_takes_no_limit_off_a_key` in `crates/server/src/keys/tests.rs`

## How it showed

On a running node, two entries were put between `/*` and `*/`, and the first of them still worked. A limit was added under a line `[limits]`, and the key worked with no limit. The tests make the same mistakes, and now pass.

## Cause

A file that is not TOML was cut at each `[[key]]`, also inside such a comment. And a stray header ends the entry above it, which is sound without its limits.

## Fix

No cut is made inside a closed block comment of four common kinds. A table that has limits but names no key spoils the entry above it.

## Cost

The entry just above such a comment is refused too, since the comment's opening is a mistake in it.

## What failed

Nothing else was tried.

## Attempts to break it

On a release build of `0adb3183`, entries inside one closed comment were refused, also when it opened and closed on the lines of entries. But an entry still worked after a `/*` that was never closed,
in the outer part of nested comments, and in a second comment that opened on the line where the first closed. Stray headers were only read.

A comment now lasts until the last closer in the file, which mends the last two and also refuses the entries between two comments. The test has that case.
An opener that is never closed stays a mistake that costs only its own entry, since it cannot be told from a stray quote, or from a `/*` in a prefix.
A second reviewer, who only read the code, found that those two cases are mended for comments of one kind, but that an entry is still admitted from a comment of another kind that opens on the line where the first closes (`*/ <!--`), since that line is not searched for openers.
Openers are now looked for on every line, which mends that too.
