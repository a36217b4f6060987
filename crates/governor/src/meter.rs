//! The counters of the current thread, and the unwinding that interrupts its work.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use scoped_tls_hkt::scoped_thread_local;

/// Supervisors are asked once for this much counted work. Counts may be ten times too low, and
/// work still stops within a few milliseconds.
const NANOS_BETWEEN_CHECKS: u64 = 200_000;
/// A longer sort counts its comparisons.
const MAX_UNCOUNTED_SORT: usize = 1 << 14;
const COMPARISON_NANOS: u64 = 5;

thread_local! {
    static NANOS_UNTIL_CHECK: Cell<u64> = const { Cell::new(NANOS_BETWEEN_CHECKS) };
    /// The memory that has been granted to the work, and that it does not hold yet.
    static ROOM_BYTES: Cell<u64> = const { Cell::new(u64::MAX) };
}

// It is told the nanoseconds since the last check, and either returns or unwinds.
scoped_thread_local!(static CHECK: for<'a> &'a (dyn Fn(u64) + 'a));
// It is told how many bytes are lacking, and either returns how many more it grants, or unwinds.
scoped_thread_local!(static GRANT: for<'a> &'a (dyn Fn(u64) -> u64 + 'a));

/// Counts work that is about to take roughly `nanos`. It does not return if the work must stop.
#[inline]
pub fn spend(nanos: u64) {
    match NANOS_UNTIL_CHECK.get().checked_sub(nanos) {
        Some(left) => NANOS_UNTIL_CHECK.set(left),
        None => check(nanos),
    }
}

#[cold]
fn check(nanos: u64) {
    let spent_before = NANOS_BETWEEN_CHECKS - NANOS_UNTIL_CHECK.replace(NANOS_BETWEEN_CHECKS);
    if CHECK.is_set() {
        CHECK.with(|check| check(spent_before.saturating_add(nanos)));
    }
}

/// An unstable sort that can be interrupted.
pub fn sort<T: Ord>(items: &mut [T]) {
    if items.len() <= MAX_UNCOUNTED_SORT {
        return items.sort_unstable();
    }
    items.sort_unstable_by(|left, right| {
        spend(COMPARISON_NANOS);
        left.cmp(right)
    });
}

/// Counts `bytes` that will stay in memory until the request ends. It does not return if there is no room.
#[inline]
pub fn hold(bytes: u64) {
    match ROOM_BYTES.get().checked_sub(bytes) {
        Some(left) => ROOM_BYTES.set(left),
        None => ask_for_room(bytes),
    }
}

#[cold]
fn ask_for_room(bytes: u64) {
    let lacking = bytes - ROOM_BYTES.get();
    ROOM_BYTES.set(if GRANT.is_set() { GRANT.with(|grant| grant(lacking)) } else { u64::MAX });
}

/// Takes back `bytes` that the same work has [held](hold), and turns out not to need.
#[inline]
pub fn release(bytes: u64) {
    ROOM_BYTES.set(ROOM_BYTES.get().saturating_add(bytes));
}

/// Counts memory that one step of the work frees again, so that a million such steps count as the
/// largest of them. It must be dropped by the work that made it.
#[derive(Default)]
pub struct Scratch {
    bytes: u64,
}

impl Scratch {
    /// [Holds](hold) `bytes` until this is dropped.
    #[inline]
    pub fn of(bytes: u64) -> Self {
        hold(bytes);
        Self { bytes }
    }

    /// [Holds](hold) `more` too.
    #[inline]
    pub fn grow(&mut self, more: u64) {
        hold(more);
        self.bytes += more;
    }

    /// Leaves it [held](hold), since it stays in memory after all.
    #[inline]
    pub fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Scratch {
    #[inline]
    fn drop(&mut self) {
        release(self.bytes);
    }
}

/// Runs `work`, and interrupts it if `must_stop` says so. Any outer supervisor is asked too.
pub fn supervise<T>(must_stop: impl Fn() -> bool, work: impl FnOnce() -> T) -> Option<T> {
    supervise_steps(|_| must_stop(), work)
}

/// As [`supervise`], but `must_stop` is told the time that was counted since it was last asked. That
/// includes the step that is about to begin, which nothing can interrupt once it has.
pub fn supervise_steps<T>(
    must_stop: impl Fn(Duration) -> bool,
    work: impl FnOnce() -> T,
) -> Option<T> {
    let interrupter = Interrupter::default();
    let mut work = Some(work);
    let mut run_under = |outer: &dyn Fn(u64)| {
        let check = |nanos| match must_stop(Duration::from_nanos(nanos)) {
            true => interrupter.interrupt(),
            false => outer(nanos),
        };
        interrupter.catch(|| CHECK.set(&check, work.take().expect("it runs once")))
    };
    if CHECK.is_set() {
        return CHECK.with(run_under);
    }
    // When checks come must not depend on what the thread did before, or no run could be replayed.
    NANOS_UNTIL_CHECK.set(NANOS_BETWEEN_CHECKS);
    run_under(&|_| ())
}

/// Runs `work`, unless it counts more than `time` or holds more than `bytes`. Since that bounds it,
/// no outer terms apply. This is for trying work where it is, before sending it to another thread.
pub fn within<T>(time: Duration, bytes: u64, work: impl FnOnce() -> T) -> Option<T> {
    let interrupter = Interrupter::default();
    let nanos_left = Cell::new(time.as_nanos() as u64);
    let check = |nanos| match nanos_left.get().checked_sub(nanos) {
        Some(left) => nanos_left.set(left),
        None => interrupter.interrupt(),
    };
    NANOS_UNTIL_CHECK.set(NANOS_BETWEEN_CHECKS);
    let timed = || interrupter.catch(|| CHECK.set(&check, work));
    with_room(bytes, |_| None, |_| (), timed).flatten()
}

/// Runs `work` with `room_bytes`. Beyond that, `grant` is asked for what is lacking, and says how much
/// more it gives. `give_back` is told what was never held, however the work ends.
pub(crate) fn with_room<T>(
    room_bytes: u64,
    grant: impl Fn(u64) -> Option<u64>,
    give_back: impl Fn(u64),
    work: impl FnOnce() -> T,
) -> Option<T> {
    let outer_room = ROOM_BYTES.replace(room_bytes);
    let _restore = OnDrop(|| give_back(ROOM_BYTES.replace(outer_room)));
    let interrupter = Interrupter::default();
    let grant = |lacking| grant(lacking).unwrap_or_else(|| interrupter.interrupt());
    interrupter.catch(|| GRANT.set(&grant, work))
}

/// As [`catch_unwind`], but an interruption goes on to whoever caused it.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> std::thread::Result<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Err(payload) if payload.is::<Interruption>() => resume_unwind(payload),
        ended => ended,
    }
}

struct Interruption;

/// Catches the interruptions that it causes, and lets all else pass.
#[derive(Default)]
pub(crate) struct Interrupter {
    has_interrupted: Cell<bool>,
}

impl Interrupter {
    pub fn interrupt(&self) -> ! {
        self.has_interrupted.set(true);
        // Unlike a panic, this calls no hook and so logs nothing.
        resume_unwind(Box::new(Interruption))
    }

    pub fn catch<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        match catch_unwind(AssertUnwindSafe(work)) {
            Ok(output) => Some(output),
            Err(payload) if self.has_interrupted.get() && payload.is::<Interruption>() => None,
            Err(payload) => resume_unwind(payload),
        }
    }
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}
