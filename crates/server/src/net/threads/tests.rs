//! The agenda's rules, and then real threads and sockets.

use std::io::Write;
use std::net::{Shutdown, TcpListener};
use std::sync::Barrier;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Priority;
use super::agenda::{Agenda, Step, Wake};
use super::*;

type Named = Agenda<&'static str, &'static str>;

/// Thread 0 is listening, and threads 1 and 2 are parked.
fn idle() -> Named {
    let mut agenda = Named::new();
    let steps = [0, 1, 2].map(|thread| agenda.next(thread).0);
    assert_eq!(steps, [Step::Listen, Step::Park, Step::Park]);
    agenda
}

/// A thread's next step other than a poll, and the helper that it wakes meanwhile, if any.
fn step(agenda: &mut Named, thread: usize) -> (Step<&'static str, &'static str>, Option<Wake>) {
    match agenda.next(thread) {
        (Step::Poll, [helper, _]) => {
            let (step, later) = step(agenda, thread);
            (step, helper.or(later))
        }
        (step, [helper, _]) => (step, helper),
    }
}

#[test]
fn a_lone_query_is_read_searched_and_answered_by_the_leader_alone() {
    let agenda = &mut idle();
    agenda.add_task("read", Priority::Begun);
    assert_eq!(step(agenda, 0), (Step::Task("read"), None));
    agenda.add_search("search");
    assert_eq!(step(agenda, 0), (Step::Search("search"), None));
    agenda.add_task("reply", Priority::Begun);
    assert_eq!(step(agenda, 0), (Step::Task("reply"), None));
    assert_eq!(step(agenda, 0), (Step::Listen, None));
}

#[test]
fn searches_that_pile_up_are_shared_with_a_helper_which_also_replies() {
    let agenda = &mut idle();
    (0..5).for_each(|_| agenda.add_search("search"));
    assert_eq!(step(agenda, 0), (Step::Search("search"), None));
    (0..2).for_each(|_| agenda.add_search("search"));
    assert_eq!(step(agenda, 0), (Step::Search("search"), Some(Wake::Parked(2))));
    (0..5).for_each(|_| assert_eq!(step(agenda, 2), (Step::Search("search"), None)));
    agenda.add_task("reply", Priority::Begun);
    assert_eq!(step(agenda, 2), (Step::Task("reply"), None));
    assert_eq!([step(agenda, 2).0, step(agenda, 0).0], [Step::Park, Step::Listen]);

    // Once the load has gone, the watchdog sleeps until the next search.
    assert!((0..2).any(|_| agenda.watch().is_none() && !agenda.is_watched()));
    agenda.add_search("search");
    assert_eq!(agenda.next(0), (Step::Search("search"), [None, Some(Wake::Watchdog)]));
}

#[test]
fn nothing_waits_behind_a_slow_search_for_more_than_two_looks() {
    let agenda = &mut idle();
    agenda.add_search("slow");
    agenda.add_search("next");
    assert_eq!(step(agenda, 0), (Step::Search("slow"), None));
    agenda.add_task("ping", Priority::Membership);
    assert_eq!([agenda.watch(), agenda.watch()], [None, Some(Wake::Parked(2))]);
    assert_eq!([step(agenda, 2).0, step(agenda, 2).0], [Step::Task("ping"), Step::Search("next")]);
}

#[test]
fn tasks_that_pile_up_wake_one_helper_at_a_time() {
    let agenda = &mut idle();
    (0..100).for_each(|_| agenda.add_task("task", Priority::Begun));
    assert_eq!(step(agenda, 0).1, Some(Wake::Parked(2)));
    assert_eq!(step(agenda, 0).1, None);
    assert_eq!(step(agenda, 1), (Step::Park, None), "it was not the one woken");
    assert_eq!(step(agenda, 2).1, Some(Wake::Parked(1)));
}

#[test]
fn tasks_go_before_searches_but_cannot_starve_them() {
    let mut agenda = Named::new();
    agenda.add_search("search");
    (0..1000).for_each(|_| agenda.add_task("task", Priority::Begun));
    let tasks_first = (0..1000).take_while(|_| step(&mut agenda, 0).0 == Step::Task("task"));
    assert_eq!(tasks_first.count(), 64);
}

#[test]
fn a_leader_that_stalls_is_replaced_and_comes_back_as_a_helper() {
    let agenda = &mut idle();
    agenda.add_search("slow");
    assert_eq!(step(agenda, 0).0, Step::Search("slow"));
    assert_eq!([agenda.watch(), agenda.watch()], [None, Some(Wake::Parked(2))]);
    assert_eq!(step(agenda, 2).0, Step::Listen);
    assert_eq!(step(agenda, 0).0, Step::Park);
}

#[test]
fn a_leader_that_does_not_wake_for_its_events_is_replaced_and_one_that_does_is_not() {
    let agenda = &mut idle();
    assert_eq!([agenda.watch(), agenda.note_events()], [None, Some(Wake::Listener)]);
    assert_eq!((step(agenda, 0).0, agenda.watch()), (Step::Listen, None));
    assert_eq!(
        [agenda.note_events(), agenda.watch()],
        [Some(Wake::Listener), Some(Wake::Parked(2))]
    );
    assert_eq!([step(agenda, 2).0, step(agenda, 0).0], [Step::Listen, Step::Park]);
}

#[tokio::test]
async fn short_waits_end_in_order_and_not_early_though_no_socket_has_an_event() {
    let threads = NetworkThreads::start(2).unwrap();
    let host = threads.searching_for(&Host::system(1));
    let waits = threads.spawn(async move {
        let began = host.now();
        let [long, short] = [8, 1].map(|it| host.sleep(Duration::from_millis(it)));
        long.await;
        assert!(host.now() - began >= Duration::from_millis(8) && short.now_or_never().is_some());
    });
    assert_eq!(waits.fallible().await, Some(()));
}

/// A connection of the threads, and its other end.
fn connect(threads: &NetworkThreads) -> (Box<dyn Io>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    (threads.adopt(listener.accept().unwrap().0).unwrap().0, theirs)
}

#[test]
fn a_recheck_finds_a_hang_up_whose_event_nobody_has_handled() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    theirs.write_all(b"write").unwrap();
    drop(theirs);
    let (mut poller, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
    let sockets = socket::Sockets::new(poller.registry().try_clone().unwrap());
    let mut ours = sockets.adopt(listener.accept().unwrap().0).unwrap();
    while !events.iter().any(|event| event.is_read_closed()) {
        poller.poll(&mut events, None).unwrap();
    }
    let lookout = ours.lookout();
    let mut read = || ours.read(&mut [0; 64]).now_or_never().map(Result::unwrap);
    assert_eq!([read(), read()], [Some(5), None]);
    lookout.recheck();
    assert_eq!(read(), Some(0));
}

#[tokio::test]
async fn sockets_are_served_while_searches_block_every_other_thread() {
    const THREADS: usize = 4;
    let threads = NetworkThreads::start(THREADS).unwrap();
    let [begun, released] = [(); 2].map(|()| Arc::new(Barrier::new(THREADS)));
    for _ in 1..THREADS {
        let (begun, released) = (begun.clone(), released.clone());
        threads.0.search(Box::new(move || {
            begun.wait();
            released.wait();
        }));
    }
    begun.wait();
    let (mut ours, mut theirs) = connect(&threads);
    let reading = threads.spawn(async move { assert_eq!(ours.read_u8().await.unwrap(), 7) });
    theirs.write_all(&[7]).unwrap();
    reading.await;
    released.wait();
}

#[tokio::test]
async fn the_end_of_a_stream_is_seen_even_if_it_came_with_the_last_bytes() {
    let threads = NetworkThreads::start(2).unwrap();
    let (mut ours, mut theirs) = connect(&threads);
    theirs.write_all(b"last").unwrap();
    theirs.shutdown(Shutdown::Write).unwrap();
    // Once a later event has been handled, so have those of this connection.
    let (mut later, mut sender) = connect(&threads);
    let waiting = threads.spawn(async move { drop(later.read_u8().await) });
    sender.write_all(&[0]).unwrap();
    waiting.await;
    let mut received = Vec::new();
    ours.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, b"last");
}

/// A lost event or wake-up would leave one of these waiting for ever.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_connections_finish_while_threads_come_and_go() {
    let threads = NetworkThreads::start(4).unwrap();
    let host = threads.searching_for(&Host::system(1));
    let converse = |number: usize| {
        let (mut asking, theirs) = connect(&threads);
        theirs.set_nodelay(true).unwrap();
        let (mut echoing, host) = (threads.adopt(theirs).unwrap().0, host.clone());
        let message = vec![number as u8; if number == 0 { 1 << 20 } else { number }];
        let mut buffer = message.clone();
        let echo = async move {
            while echoing.read_exact(&mut buffer).await.is_ok() {
                let lane = if number.is_multiple_of(2) { Lane::Brief } else { Lane::Write };
                let pause = Duration::from_micros(host.random() % 8 / 7 * 3000);
                host.compute(lane, move || std::thread::sleep(pause)).await;
                echoing.write_all(&buffer).await.unwrap();
            }
        };
        threads.spawn(echo).detach();
        threads.spawn(async move {
            for _ in 0..50 {
                let mut echoed = vec![0; message.len()];
                asking.write_all(&message).await.unwrap();
                asking.read_exact(&mut echoed).await.unwrap();
                assert!(echoed == message);
            }
        })
    };
    futures::future::join_all((0..32).map(converse)).await;
}

#[tokio::test]
async fn a_panic_costs_no_thread() {
    let threads = NetworkThreads::start(2).unwrap();
    for _ in 0..4 {
        threads.0.search(Box::new(|| panic!("on purpose")));
        assert_eq!(threads.spawn(async { panic!("on purpose") }).fallible().await, None);
    }
    threads.spawn(async {}).await;
}
