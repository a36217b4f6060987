# A write that was resent with no header landed again after a later delete

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_late_attempt_with_neither_header_is_dropped_and_a_repeat_on_purpose_is_applied` in `testing/simulation/tests/scenarios/resends.rs`; `a_repeat_with_no_header_is_applied_only_if_its_client_is_there` in `crates/freshet/tests/cluster/probes.rs`; `a_node_can_be_told_to_refuse_changes_without_an_idempotency_key` in `crates/freshet/tests/cluster/serving.rs`; `test_the_documented_key_makes_a_lost_reply_harmless` in `tests/clients/resends/test_late_attempts.py`
- **Left:** A delayed attempt with neither a key nor a retry count can still undo a later write if its connection stays open, as a proxy's may, or if it was never resent with the same bytes. So can one whose resend found that the name had never existed, if another node then creates it. `--require-idempotency-key` closes all of these. `a_late_attempt_with_neither_header_does_not_bring_a_row_back` is expected to fail.

## How it showed

A plain HTTP client timed out in a partition, resent its upsert, and later deleted the row. The first attempt then arrived, ahead of its hang-up, and the row came back.

## Cause

Take two clients that send no header. One upserts a row, deletes it, and upserts it again on purpose. The other's first upsert is delayed, so it resends that, deletes the row, and the delayed attempt arrives.
The network can hold the second client's hang-up for as long as it likes. So the node receives the same bytes, on the same connections, at the same times. It must apply the first client's last request and must not apply the second's, and no rule that only listens does both.
Nor does the age of a connection help, since a proxy or a delayed handshake opens a new one.

## Fix

The second client has closed its socket, and the first has not. So a node [probes the connection](../deferrals-and-probes.md) of a repeat before it applies that. On real TCP, with the hang-up dropped by a firewall, 0 of 10 deleted rows came back, where all had.

The only complete fix is to refuse what cannot be judged. A node with `--require-idempotency-key` answers 400 to every change without a key, before it reads the body. docs/api/README.md shows how the Python and TypeScript SDKs send one, and a test runs those lines.
The parts of the window that are the server's own are closed separately: a [slow body](slow_upload_outlasts_key.md), an unseen hang-up and a frozen router.

## Cost

A repeat takes up to 50 ms longer. The setting costs nothing unless it is turned on. Every client must then send a key. It is off by default because the official SDKs send none by themselves.

## Attempts to break it

The setting's test fails when the check is taken out.

An independent tester repeated a write on purpose by `curl` over HTTP/1.0, in chunks, with `Expect` and with `Connection: close`, and by Node's `fetch`. Each repeat was applied and answered.
