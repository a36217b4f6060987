//! Promises that were narrowed, or that the correction of a worse bug has broken. Each story is
//! expected to fail.

use super::*;

/// The node is sent the very same as by one call whose first reply was lost, which must change nothing.
#[test]
#[should_panic(expected = "known bug repeat_told_unknown")]
fn a_new_write_of_the_same_bytes_is_applied_though_both_attempts_at_the_last_were_answered() {
    tell(
        |_| {},
        async |client| {
            let send = async |change: &Operation, retry_count| {
                client.send_numbered(0, "repeated", change, retry_count, CALM_PATIENCE).await
            };
            let write = upsert(client, [1], 0);
            for (change, retry_count) in [(&write, 0), (&write, 1), (&remove(1), 0)] {
                assert!(matches!(send(change, retry_count).await, Attempt::Answered(_)));
            }
            assert_eq!(send(&write, 0).await, Attempt::Refused(503));
            assert!(send(&write, 1).await != Attempt::Unknown, "known bug repeat_told_unknown");
        },
    );
}
