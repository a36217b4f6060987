# Settling conditional writes

## The problem
The bucket's conditional writes are Freshet's only consensus, so a wrong word about one is a wrong answer to a client.
"Saved" when it was not loses an acknowledged write. "Not saved" when it was fences a healthy owner, or deletes files
that a committed head needs. And the bucket's replies do not say which happened:

| What we see | What it may mean |
|---|---|
| 412 | Another won. Or we did: an earlier attempt or a hedge of ours landed first. |
| 409 | Nothing was stored, by anybody. `object_store` gives it the same error as a failed create. |
| An error, or silence | Applied, not applied, or still to be applied. |
| Reading back finds the old contents | Nothing yet. An attempt may be on its way. |
| Reading back finds another's bytes | On a key written once, we lost. On a swapped key, they may lie on top of ours. |

## Options
| Option | Verdict |
|---|---|
| The client library's retries | Off. They resend after a 500 and report the resend's 412, so our own success reads as a conflict. |
| After an error, read back and decide | Wrong: absence proves nothing, since the attempt may land after the read. |
| A token in each object's metadata, compared with HEAD | Not built. It saves one download after a rare conflict, and adds a feature that every store must get right. |
| Compare the ETag with the body's MD5 | Not built. Untrue under KMS encryption. |
| **Resend the same unique bytes until the bucket answers; on a refusal, read back and compare bytes** | Built (`crates/bucket/src/settle.rs`). |

Resending is what settles: once the key has moved on from what we expected, no attempt still travelling can be applied.

| After a refusal the key holds | `create` | `swap` |
|---|---|---|
| our bytes | `Ours` | `Saved` |
| what the precondition asks for (it was a 409) | send again | send again |
| anything else, and every attempt was refused | `Theirs` | `NotSaved` |
| anything else, and an attempt is still out | `Theirs` | wait for that attempt |
| anything else, and an attempt failed or was given up | `Theirs` | `Unknown` |

A call that is unsettled after five seconds (more for a large body) ends as `Unknown`.

## What callers must know
- `swap` keeps nothing between calls. After `Unknown`, a second call's `NotSaved` speaks only for that second call.
  Remembering unsettled bodies was considered and dropped: any bound on that memory would make it silently wrong.
- A losing hedge may land after its key has been deleted, and so bring back a collected log entry as garbage.
  That is one more reason why seals and heads are never deleted.

## The probe
Some stores accept the condition headers and ignore them. At start a process creates three keys of its own, then
checks at once that a second create is refused, that a wrong ETag is refused, and that the right one is accepted: two round trips,
with the cleaning up done behind. Each check has its own key, because some stores allow a key one write a second.
It cannot show that conditions are *atomic*; the contract suite races writers for that.

## How it was checked
    cargo test -p freshet-bucket -- settling contract    # SeaweedFS is ignored here; scripts/test rust runs it

In 200 seeded runs, 40 writers each append a mark to one object while 7 requests in 16 fail, hang, crawl, conflict or land late.
The final body tells who was saved. No report was false, and `Unknown` turned out both ways. The same contract suite
passes on the store in memory, the emulator and SeaweedFS 4.48. Nothing has run against Amazon S3 itself.

Each protection was removed in turn, to see that a test notices:

| Removed | Tests that failed |
|---|---|
| Recognising our own bytes | 2 |
| Resending after a 409 | 1 |
| `NotSaved` only if all were refused | 2, the seeded runs among them |
| Counting an unanswered attempt as doubt | 1, and not the seeded runs: it takes a reply slower than a whole call |
