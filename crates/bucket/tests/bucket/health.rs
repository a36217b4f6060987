//! What a process knows of its path to the bucket, on virtual time.

use freshet_bucket::Health;
use freshet_scripted::{Fate, ROUND_TRIP, Scripted, ms, take};

#[tokio::test(start_paused = true)]
async fn the_delay_follows_the_rosters_reads_and_ignores_a_straggler() {
    let (store, bucket) = Scripted::new();
    for (latency, reads, delay) in [(150, 20, 150), (3000, 1, 150), (1150, 9, 1150)] {
        store.weather(move |_| Fate::Takes(ms(latency)));
        for _ in 0..reads {
            bucket.get_once("roster").await.unwrap();
        }
        assert_eq!(bucket.health(), Health { delay: ms(delay), is_failing: false });
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_that_takes_no_writes_is_failing_until_it_does_even_with_no_traffic() {
    for fate in [Fate::Fails, Fate::Hangs] {
        let (store, bucket) = Scripted::new();
        let is_failing_after = async |seconds| {
            for _ in 0..seconds {
                bucket.health();
                bucket.get_once("roster").await.unwrap();
                store.host.sleep(ms(1000) - ROUND_TRIP).await;
            }
            bucket.health().is_failing
        };
        store.next_puts([fate]);
        bucket.put("key", "body".into()).await.unwrap();
        assert!(!is_failing_after(5).await, "one bad attempt is no trouble");

        store.next_puts([fate; 30]);
        bucket.put("key", "body".into()).await.unwrap_err();
        assert!(is_failing_after(3).await);
        assert!(!is_failing_after(60).await);
        take(&store.puts);
        assert!(!is_failing_after(10).await);
        assert_eq!((take(&store.puts), store.objects.contents().len()), (0, 1));
    }
}
