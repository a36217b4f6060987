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
