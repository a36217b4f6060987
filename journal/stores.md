# Other stores, and how to tell a safe one

## The start-up probe is not enough

A node proves at start that a false condition is refused. When we chose an S3 server for tests, one candidate passed that and still let several racing
writers win in 999 rounds of 1,000: it checked the condition and wrote as two steps. We cannot try every store, or even Amazon's, so users need a test of their
own. It is too slow for every start, hence `freshet doctor`.

| Question | Chosen | Rejected |
|---|---|---|
| How are outcomes judged? | Each round has its own key and a few rules, so a fault is named in one sentence. | Recording a history for a linearizability checker. It took 1.7 s with 8 overlapping calls, gave no verdict with 16, and cannot say what went wrong. |
| Are writes retried? | No. Each is one request, and one that fails may or may not have been applied. | The node's own settled writes. Their hedges can land after the round has deleted its key, so a sound store would seem to bring keys back. The first version used them and skipped that step when in doubt, which a busy machine could make every round do. |
| What if requests fail? | A third verdict, `NOT CHECKED`, if over half of the rounds do. | Counting failures as unsafe. Freshet is right on an unreliable store, only slow. |

The emulator has five defects with which to test the doctor, in `crates/freshet/tests/cluster/doctor.rs`. With only 2% of PUTs checked and
then written, the start-up probe passed, and the races failed in 35 rounds of 200:

```sh
freshet emulator --listen 127.0.0.1:9000 --data bucket --latency 100-200 &
curl -X PUT 127.0.0.1:9000/_control/faults -d '{"all": {"defect": ["checks_then_writes", 0.02]}}'
AWS_ENDPOINT=http://127.0.0.1:9000 AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b freshet doctor --bucket s3://any
```

SeaweedFS 4.48 and Azurite 3.37 pass. At first SeaweedFS did not, and the doctor was at fault: it demanded S3's order across folders, where SeaweedFS goes
folder by folder. Freshet needs the order only within one folder. Across folders it needs that paging misses no key, which the first check had not tested.

## Azure and Google

One adapter serves all three providers, through `object_store`. A separate `Store` for each would have repeated the reads, listings and uploads, which
are the same. The differences that had to be hidden:

| Difference | What is done | Rejected |
|---|---|---|
| Google's conditions compare a generation, not an ETag. | The generation is the tag. | Its S3 endpoint, which ignores `If-None-Match`. |
| Google takes one write a second to an object. | `Bucket::swap` waits out the second since this process last saved that key. | Waiting inside the store's PUT: the wait would pass for slowness, and be hedged and learnt. Only retrying the 429s: each leaves a swap in doubt. |
| Azure's copy may empty its target and fill it in later, and the library does not wait for that. A late duplicate could so empty a segment that is in use. | The bytes pass through the node, one part at a time. | The trait's default, which holds 32 whole segments in memory. |
| The library leaves out of an Azure listing the key that equals the prefix, taking it for a folder. Listing namespaces by the prefix `a` would miss `a`. | That key is read as well. | Listing a shorter prefix, which can scan far more. |
| Azure's documents warn against a dot at the end of a name. If it is dropped, two namespaces share their objects. | Such keys are refused. | Escaping the dot, which changes the order of listings. |
| Azure has no call to abort an upload. | Nothing, but [users are told](../docs/operating/stores.md#azure-blob-storage). | One PUT for a whole segment, which is limited to one connection and 5 GB. |

Google has no sound stand-in that we could get. `fake-gcs-server`, as PyPI packages it, answers the library's PUT with 400, since it has only the JSON API's
uploads. So our emulator translates three of Google's headers. That finds mistakes in our own wiring, and nothing else.
