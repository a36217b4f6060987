//! One simulated thread serves open-loop streams of searches for ten seconds.

use freshet_governor::{Governor, Pool, hold, spend};

use super::fifo::{LONG_WAIT, OVERLOADED_AFTER, OVERLOADED_WAIT};
use super::*;

const STEP: Duration = Duration::from_micros(10);
const STEPS: u32 = 1_000_000;

struct Stream {
    tenant: u64,
    /// It goes round these namespaces.
    names: std::ops::Range<u32>,
    cost: Duration,
    /// The share of the thread that it asks for.
    load: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    /// The share of the thread that it got.
    served: f64,
    refused: u32,
    longest_wait: Duration,
    /// The longest in the last quarter of the run.
    settled_wait: Duration,
}

fn stream(tenant: u64, names: std::ops::Range<u32>, cost_microseconds: u64, load: f64) -> Stream {
    Stream { tenant, names, cost: Duration::from_micros(cost_microseconds), load }
}

const WITHOUT_SPONSORS: Outlook = Outlook { is_hurried: false, longest_burst: LONGEST_BURST };

fn run<const N: usize>(streams: [Stream; N]) -> [Tally; N] {
    let mut queue = Lines::<(usize, Instant)>::default();
    let (mut tallies, mut sent) = ([Tally::default(); N], [0; N]);
    let mut running: Option<(Path, Duration, Instant)> = None;
    for step in 0..STEPS {
        let now = Instant::after_boot(STEP * step);
        for (index, Stream { tenant, names, cost, load }) in streams.iter().enumerate() {
            if (STEP * step).mul_f64(*load) >= *cost * sent[index] {
                let name = names.start + sent[index] % names.len() as u32;
                let share = (Tenant(*tenant), (name.into(), ()));
                sent[index] += 1;
                if queue.refuses(&share, &[Places::UNLIMITED; 2], Outlook::default(), now) {
                    tallies[index].refused += 1 + queue.shed(&share, now).len() as u32;
                } else {
                    queue.push(&share, (index, now), now);
                }
            }
        }
        if let Some((share, cost, _)) = running.take_if(|(_, _, ends)| now >= *ends) {
            queue.charge(&share, cost, now);
        }
        if running.is_none()
            && let Some((share, (index, arrived))) = queue.pop(&[Places::UNLIMITED; 2], now)
        {
            let (tally, cost) = (&mut tallies[index], streams[index].cost);
            tally.served += cost.div_duration_f64(STEP * STEPS);
            tally.longest_wait = tally.longest_wait.max(now - arrived);
            if step > STEPS * 3 / 4 {
                tally.settled_wait = tally.settled_wait.max(now - arrived);
            }
            running = Some((share, cost, now + cost));
        }
    }
    tallies
}

#[test]
fn a_flooded_namespace_is_refused_and_its_neighbours_are_not() {
    let [flood, others] = run([stream(1, 0..1, 200, 2.0), stream(1, 1..50, 200, 0.3)]);
    assert!(flood.refused > 0 && flood.served > 0.68, "{flood:?}");
    assert!(flood.settled_wait < 2 * OVERLOADED_WAIT, "{flood:?}");
    assert!(flood.longest_wait < 4 * LONG_WAIT, "{flood:?}");
    assert!(others.refused == 0 && others.longest_wait < Duration::from_millis(1), "{others:?}");
}

#[test]
fn many_short_lines_are_an_overload_too() {
    let [crowd, quiet] = run([stream(1, 0..250, 20, 2.0), stream(1, 250..251, 20, 0.001)]);
    assert!(crowd.served > 0.95 && crowd.settled_wait < 2 * OVERLOADED_WAIT, "{crowd:?}");
    assert!(quiet.refused == 0, "{quiet:?}");
}

#[test]
fn a_key_gains_nothing_by_spreading_over_namespaces() {
    let [flood, other] = run([stream(1, 0..100_000, 200, 3.0), stream(2, 0..1, 200, 0.45)]);
    assert!(flood.served > 0.53 && flood.settled_wait < 2 * OVERLOADED_WAIT, "{flood:?}");
    assert!(other.refused == 0 && other.longest_wait < Duration::from_millis(1), "{other:?}");
}

#[test]
fn shares_are_of_time_and_not_of_searches() {
    let [costly, cheap] = run([stream(1, 0..1, 5_000, 2.0), stream(1, 1..2, 100, 2.0)]);
    assert!((costly.served - cheap.served).abs() < 0.1, "{costly:?} {cheap:?}");
}

#[test]
fn nothing_is_refused_below_capacity() {
    let tallies = run([stream(1, 0..1, 50_000, 0.5), stream(2, 1..9, 100, 0.48)]);
    assert!(tallies.iter().all(|tally| tally.refused == 0), "{tallies:?}");
}

#[test]
fn a_burst_is_refused_only_if_it_does_not_drain() {
    let at = |time| Instant::after_boot(time);
    let refusals = |burst: u32| {
        let mut queue = Fifo::default();
        (0..burst).for_each(|_| queue.join((), at(Duration::ZERO)));
        let step = |millisecond| {
            let now = at(Duration::from_millis(millisecond));
            (0..10).for_each(|_| _ = queue.serve(now));
            queue.is_full(Outlook::default(), now)
        };
        (0..3 * (OVERLOADED_AFTER + LONG_WAIT).as_millis() as u64)
            .map(step)
            .filter(|full| *full)
            .count()
    };
    assert_eq!(refusals(9_000), 0);
    assert!(refusals(20_000) > 0);
}

/// The refusals in the last 10 s of a minute, in which searches take 70% of a thread that once stalls
/// for 2 s. A query is admitted as it comes, and joins the queue when the next proof does.
fn refusals_long_after_a_stall(proof_period_ms: u64, outlook: Outlook) -> usize {
    let (mut queue, mut awaiting_proof, mut refusals) = (Fifo::default(), 0, 0);
    for millisecond in 0..60_000 {
        let now = Instant::after_boot(Duration::from_millis(millisecond));
        if millisecond % 10 < 7 {
            let is_refused = queue.is_full(outlook, now);
            if is_refused {
                queue.shed(now);
            }
            awaiting_proof += usize::from(!is_refused);
            refusals += usize::from(is_refused && millisecond >= 50_000);
        }
        if millisecond % proof_period_ms == 0 {
            (0..std::mem::take(&mut awaiting_proof)).for_each(|_| queue.join((), now));
        }
        if !(1_000..3_000).contains(&millisecond) {
            queue.serve(now);
        }
    }
    refusals
}

#[test]
fn refusals_end_after_a_stall_even_if_proofs_release_queries_in_bursts() {
    assert_eq!(refusals_long_after_a_stall(1, Outlook::default()), 0, "as with sponsors");
    assert_eq!(refusals_long_after_a_stall(50, WITHOUT_SPONSORS), 0);
}

/// The last 10 s of 30, for a thread that stalls for the first two. Each query waits for a read of the
/// roster, which takes 100-200 ms. One is sent every 10 ms, and serves all the queries before it.
fn run_without_sponsors(Stream { tenant, names, cost, load }: Stream) -> Tally {
    let (host, places) = (Host::virtual_time(1), [Places::UNLIMITED; 2]);
    let (mut queue, mut tally, mut sent) = (Lines::default(), Tally::default(), 0);
    let (mut awaiting_proof, mut reads) = (std::collections::VecDeque::new(), Vec::new());
    let mut running: Option<(Path, Instant)> = None;
    for step in 0..3 * STEPS {
        let now = Instant::after_boot(STEP * step);
        if step == 2 * STEPS {
            tally = Tally::default();
        }
        if (STEP * step).mul_f64(load) >= cost * sent {
            let share = (Tenant(tenant), ((names.start + sent % names.len() as u32).into(), ()));
            sent += 1;
            if queue.refuses(&share, &places, WITHOUT_SPONSORS, now) {
                tally.refused += 1 + queue.shed(&share, now).len() as u32;
            } else {
                awaiting_proof.push_back((share, now));
            }
        }
        if step % 1000 == 0 {
            reads.push((now, now + Duration::from_millis(100 + host.random() % 100)));
        }
        for (asked, _) in reads.extract_if(.., |(_, answered)| *answered <= now) {
            while let Some((share, _)) = awaiting_proof.pop_front_if(|(_, came)| *came < asked) {
                queue.push(&share, now, now);
            }
        }
        if let Some((share, _)) = running.take_if(|(_, ends)| now >= *ends) {
            queue.charge(&share, cost, now);
        }
        if running.is_none()
            && step > STEPS / 5
            && let Some((share, queued)) = queue.pop(&places, now)
        {
            tally.served += cost.div_duration_f64(STEP * STEPS);
            tally.longest_wait = tally.longest_wait.max(now - queued);
            running = Some((share, now + cost));
        }
    }
    tally
}

/// Costly and cheap searches of one namespace, and those of a crowd.
fn mixes(load: f64) -> [Stream; 5] {
    [(1, 5_000), (1, 1_000), (1, 50), (250, 50), (250, 1_000)]
        .map(|(names, cost_microseconds)| stream(1, 0..names, cost_microseconds, load))
}

#[tokio::test(start_paused = true)]
async fn without_sponsors_a_thread_that_has_room_ends_its_refusals() {
    let tallies = mixes(0.9).map(run_without_sponsors);
    assert!(tallies.iter().all(|tally| tally.refused == 0), "{tallies:#?}");
}

#[tokio::test(start_paused = true)]
async fn without_sponsors_an_overload_is_still_refused() {
    let tallies = mixes(2.0).map(run_without_sponsors);
    let is_sound = |it: &Tally| it.served > 0.7 && it.longest_wait < OVERLOADED_AFTER / 2;
    assert!(tallies.iter().all(is_sound), "{tallies:#?}");
}

#[test]
fn the_backlog_of_a_namespace_with_a_small_share_is_shed() {
    let [hot, _] = run([stream(1, 0..1, 200, 1.0), stream(1, 1..50, 200, 2.0)]);
    assert!(hot.served > 0.015 && hot.longest_wait < 2 * OVERLOADED_AFTER, "{hot:?}");
}

/// Keeps the lane's calls for the test to run.
struct Stalled(Host, Mutex<Vec<(Lane, Work)>>);

impl Machine for Stalled {
    fn compute(&self, lane: Lane, work: Work) {
        self.1.lock().push((lane, work));
    }
    fn now(&self) -> Instant {
        self.0.now()
    }
    fn wall_time(&self) -> i64 {
        0
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }
    fn random(&self) -> u64 {
        0
    }
    fn spawn(&self, _: BoxFuture<'static, ()>) {}
}

#[tokio::test(start_paused = true)]
async fn a_query_that_is_shed_is_refused_and_the_first_is_still_served() {
    let machine = Arc::new(Stalled(Host::virtual_time(1), Mutex::default()));
    let admission = Admission::new(&Host::new(machine.clone()), 1, true);
    let (host, share) = (Host::new(admission.clone()), Share::new(Tenant(1), "a"));
    let query = async |after| {
        host.sleep(after).await;
        admission.admit(share, host.now()).map_err(|_| Stop::Shed)?;
        account(false).run(share, Box::pin(host.compute(Lane::Brief, || ()))).await
    };
    let resume = async {
        host.sleep(3 * OVERLOADED_AFTER).await;
        std::mem::take(&mut *machine.1.lock()).into_iter().for_each(|(_, call)| call());
    };
    let (first, second, third, ()) = tokio::join!(
        query(Duration::ZERO),
        query(2 * LONG_WAIT),
        query(2 * OVERLOADED_AFTER),
        resume
    );
    assert!(first.is_ok() && second.is_err() && third.is_err());
    assert_eq!(admission.queued(), 0);
}

#[tokio::test(start_paused = true)]
async fn brief_stalls_do_not_prolong_an_overload_that_has_ended() {
    let machine = Arc::new(Stalled(Host::virtual_time(1), Mutex::default()));
    let admission = Admission::new(&Host::new(machine.clone()), 1, true);
    let mut last_refusal = 0;
    for millisecond in 0..10_000 {
        machine.0.sleep(Duration::from_millis(1)).await;
        match admission.admit(Share::NOBODY, machine.0.now()) {
            Ok(()) => admission.compute(Lane::Brief, Box::new(|| ())),
            Err(_) => last_refusal = millisecond,
        }
        if millisecond >= 2_000 && millisecond % 500 >= 40 {
            let turns = Vec::from_iter((0..2).filter_map(|_| machine.1.lock().pop()));
            turns.into_iter().for_each(|(_, turn)| turn());
        }
    }
    assert!((2_000..4_000).contains(&last_refusal), "{last_refusal}");
}

fn account(is_long: bool) -> Arc<Account> {
    Account::new(Governor::new(4 << 20, 0).reserve(Pool::Requests, Tenant(1)), is_long)
}

#[tokio::test(start_paused = true)]
async fn work_that_never_ends_keeps_no_other_key_or_namespace_from_a_thread() {
    const CORES: usize = 4;
    for lane in [Lane::Query, Lane::Write] {
        let machine = Arc::new(Stalled(Host::virtual_time(1), Mutex::default()));
        let admission = Admission::new(&Host::new(machine.clone()), CORES, true);
        let threads_given = async |tenant, namespaces: std::ops::Range<u64>| {
            let before = machine.1.lock().len();
            for namespace in namespaces.cycle().take(100) {
                let share = Share { tenant: Tenant(tenant), namespace };
                share.scope(async { admission.compute(lane, Box::new(|| ())) }).await;
            }
            machine.1.lock().len() - before
        };
        assert_eq!(threads_given(1, 0..1).await, CORES);
        let mut refused = [false; 3];
        for _ in 0..3 {
            tokio::time::advance(OVERLOADED_AFTER).await;
            let shares = [(1, 1), (2, 0), (1, 0)]
                .map(|(key, namespace)| Share { tenant: Tenant(key), namespace });
            refused = shares.map(|share| admission.admit(share, admission.now()).is_err());
            assert_eq!(refused[..2], [false; 2], "only the long line is refused");
        }
        assert!(lane == Lane::Query || !refused[2], "writes that wait refuse no query");
        assert_eq!(threads_given(1, 1..2).await, 1);
        assert_eq!(threads_given(1, 2..100).await, CORES - 1);
        assert_eq!(threads_given(2, 0..1).await, CORES);
        assert_eq!(threads_given(3, 0..1).await, 1);

        let threads = std::mem::take(&mut *machine.1.lock());
        threads.into_iter().for_each(|(_, thread)| thread());
        std::mem::take(&mut *machine.1.lock()).into_iter().for_each(|(_, thread)| thread());
        assert_eq!(admission.query.queued.load(Relaxed) + admission.write.queued.load(Relaxed), 0);
    }
}

fn real_host() -> Host {
    Host::new(Admission::new(&Host::system(1), 1, true))
}

fn work_for_ever() {
    loop {
        spend(1000);
    }
}

#[tokio::test]
async fn a_brief_search_that_goes_on_is_stopped_and_then_kept_off_the_network_threads() {
    let (host, share) = (real_host(), Share::new(Tenant(1), "a"));
    let endless = Box::pin(host.compute(Lane::Brief, work_for_ever));
    assert_eq!(account(false).run(share, endless).await, Err(Stop::TooLong));
    let thread = || std::thread::current().name().map(String::from);
    let again = account(true).run(share, Box::pin(host.compute(Lane::Brief, thread))).await;
    assert_eq!(again, Ok(Some("query".into())));
}

#[tokio::test]
async fn a_brief_search_joins_the_medium_lane_and_gets_a_thread_though_no_other_comes() {
    let (host, share) = (Host::new(Admission::new(&Host::system(2), 2, true)), Share::NOBODY);
    let thread = || std::thread::current().name().map(String::from);
    let brief =
        async || account(false).run(share, Box::pin(host.compute(Lane::Brief, thread))).await;
    assert_eq!(brief().await, Ok(thread()), "it wakes no thread while the lane is asleep");

    let ((began, has_begun), (end, has_ended)) =
        (tokio::sync::oneshot::channel(), std::sync::mpsc::channel::<()>());
    // It sleeps, and so is never stopped for the processor time that it has used.
    let long = move || {
        let _ = began.send(());
        while has_ended.recv_timeout(Duration::from_millis(20)).is_err() {
            spend(300_000);
        }
    };
    let (long_account, long) = (account(false), Box::pin(host.compute(Lane::Medium, long)));
    let beside = async {
        has_begun.await.unwrap();
        assert_eq!(brief().await, Ok(Some("search".into())));
        end.send(()).unwrap();
    };
    assert_eq!(tokio::join!(long_account.run(share, long), beside).0, Ok(()));
}

#[tokio::test]
async fn a_search_that_holds_too_much_is_stopped() {
    let host = real_host();
    let greedy = Box::pin(host.compute(Lane::Query, || hold(4 << 20)));
    let ended = account(false).run(Share::NOBODY, greedy).await;
    assert!(matches!(ended, Err(Stop::Memory(Refusal::Never { .. }))));
}

#[tokio::test]
async fn work_stops_when_its_caller_leaves() {
    let host = real_host();
    let (began, has_begun) = tokio::sync::oneshot::channel();
    let endless = move || {
        let _ = began.send(());
        work_for_ever();
    };
    tokio::select! {
        () = host.compute(Lane::Write, endless) => unreachable!(),
        _ = has_begun => {}
    }
    // The one place of this share is free again.
    host.compute(Lane::Write, || ()).await;
}
