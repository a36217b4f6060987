# Embedding and reranking

## The problem, and how we knew

A legal search application that was built from the manual had to run its own models, and turbopuffer's SDK calls for them got a 400. In that trial a cross-encoder on the top 20 raised nDCG@10 from 0.601 to 0.621, and took 500 ms of CPU.
So models run outside the node. That left three questions: who calls them, how a request learns that it needs one, and how to change models.

The floor is the model's own time. The node's share should vanish beside it, and a request that needs no model should do nothing more.

## Binding says what it lacks

Only a schema knows that `text` is embedded, and a schema is known only deep inside a namespace, where nothing may wait for a model.

| Option | Why it lost |
|---|---|
| Read the schema before each request | Every plain request pays, a follower or a released namespace has no such call, and the schema can change before the request is bound |
| Search each body for `"Embed"` | Every query pays, gzip and escapes defeat it, and a write's body need not mention its model at all |
| Embed in the sequencer | One slow call holds up all of a namespace's writes |
| Embed after the log, in the indexer | An acknowledged row would be missing from searches, and a replay would call the model |
| **Binding fails with what it lacks, and the caller tries again** | Chosen |

None of the losers was built. A plain query gains one test of an enum in binding, and one of an `Option` in its reply. A plain write gains one loop over its vectors.
The race with a change of schema needs no code: the sequencer binds again as it always did, and fails in the same way.

It costs a request that does use a model one refused attempt. A namespace's first write has two, of a read of the head each, since it must first learn the model's length.

## Who calls the model

**A write's owner,** since its receipt is keyed by the bytes that the client sent. A router that put vectors into the body would give each resend another identity, as models are not exact.
If the model fails, the owner looks for a receipt before it says so. It does not look first: that is a turn in the sequencer for every keyed write, to save a call for the rare resend.

**A query's first node.** At the owner, a hedge would call the model twice, its time would pass for a slow replica's, and every holder and part would need the vector passed on. Instead that node rewrites the JSON.
The rewritten query names its model, and binding checks that, so a namespace that is replaced meanwhile cannot be searched with the wrong vector. Reranking works on the reply's JSON, and so is the same across namespaces. A fusion with no limit supplies the union of several queries.

The router retries an `Unavailable` every 5-200 ms for 25 s, which would have hammered a failing model. So a model's failure goes straight to the client.

## Bounds

A request waits once for a turn, keeps it for all its batches, and takes more only if they are free. With a queue for each batch, an overload would finish every write in part and none in whole.
Queries and writes have separate turns. There is no budget of tokens: the audit log has each request's, for an operator who bills them.

## A change of model

The embedding is stored on the vector, so one text can have several. Declaring a second adds to the first, and a writer that knows only the old one fills both.
The tool patches `["Embed", text]` on the condition that the vector is null and the text is not. Any write of the text since it was read has made one of those false. So it needs no file of its own to go on.
Patching the text back onto itself would have needed no new syntax, but calls the old model too, and overwrites vectors that rows brought.

## Timings

`freshet serve` with two threads on a folder, one request at a time, with passages of 378 characters and 384 dimensions. The build was the tests', and the machine had a load of about 80 on 32 cores, so these are upper bounds.
The stand-in is a Python server that answers at once. Each figure is a median, and two are two runs.

| With the stand-in | 1,000 rows | 50,000 rows |
|---|---|---|
| A filtered top 10, by a vector | 0.59; 0.63 ms | 1.20; 1.19 ms |
| The same by `Embed` | 1.47; 3.97 ms | 2.26; 1.95 ms |
| 20 rows with their texts; reranked | 0.95; 1.92 ms | 0.76; 1.81 ms |
| 1,000 rows; reranked, in 32 calls | 11; 53 ms | 21; 56 ms |
| `freshet embed`, all rows | 0.39 s | 18 s |

A write of one text took 52 ms, and of 1,024 took 168 ms.

| With the example's models, on two threads | Time | The node's CPU |
|---|---|---|
| A query by `Embed` | 16 ms | 1.7 ms |
| The same, and 20 rows reranked | 647 ms | 28 ms |
| A write of 1 text; of 128 | 77 ms; 4.7 s | 6 ms; 139 ms |

The node's CPU includes its background work. So it adds about a millisecond to a query, and the model takes the rest. At 27 texts a second, the example's server cannot finish a write of over about 500 in its 20 s.

The simulation sent 3,394 writes and 977 queries as texts in its first 27 runs with a failing model, and all passed.

## What failed

- `text` stood for the embedding whose vector came first. An import declares vectors in the order of their names, so a copy made by export searched the other model. Embeddings now have a `rank`.
- A part of a query across namespaces asked for the joint schema only after `Invalid`. With the new error, the first part's vectors spoke for all.
- NumPy was chosen over ONNX Runtime for the example, since the cross-encoder's weights could not be had as ONNX here, and PyTorch takes minutes to install. Its vector for one text had a cosine of 0.999999 with ONNX Runtime's.

## Left open

- A resend calls the model again.
- An older SDK's resend whose outcome is in doubt is compared with the stored rows. A model that is not exact can make that an "unknown outcome".
- A write that is too large for a slow model gets a 503 each time, and its finished batches are thrown away.
- `VectorDist` takes no `Embed`, and no query's vector is cached.
- No hosted provider has been tried.
