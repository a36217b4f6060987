//! Dividing one piece of work among several threads, if whoever started it has cores to spare.
//!
//! As with time and memory, the work only says what it could use. Its result must be the same with any
//! number of helpers, since that depends on what else the machine is doing.

use std::time::Duration;

use parking_lot::Mutex;
use scoped_tls_hkt::scoped_thread_local;

use crate::meter::Interrupter;

scoped_thread_local!(static CREW: for<'a> (&'a (dyn Crew + 'a), &'a Interrupter));

/// Further threads for the work of one.
pub trait Crew {
    /// How many it would give now to work that takes one thread roughly `time`.
    fn helpers_for(&self, time: Duration) -> usize;

    /// Runs `work` on this thread and on up to so many `helpers`, and waits for them all. False if one
    /// of those was interrupted.
    fn run(&self, helpers: usize, work: &(dyn Fn() + Sync)) -> bool;
}

/// Runs `work` with `crew` at its disposal. If a helper is interrupted, so is all of it.
pub fn with_crew<T>(crew: &dyn Crew, work: impl FnOnce() -> T) -> Option<T> {
    let interrupter = Interrupter::default();
    interrupter.catch(|| CREW.set((crew, &interrupter), work))
}

/// An offer of at least one further thread.
pub struct Helpers(usize);

impl Helpers {
    /// For so many `pieces`, which would take one thread roughly `nanos`.
    #[inline]
    pub fn ask(pieces: usize, nanos: impl FnOnce() -> u64) -> Option<Self> {
        if pieces < 2 || !CREW.is_set() {
            return None;
        }
        let offered = CREW.with(|(crew, _)| crew.helpers_for(Duration::from_nanos(nanos())));
        (offered > 0).then(|| Self(offered.min(pieces - 1)))
    }

    /// The result of `work` for each of the `pieces`, in order. Each thread takes the next that is left.
    pub fn map<T: Send, R: Send>(
        self,
        pieces: impl Iterator<Item = T>,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let (left, done) =
            (Mutex::new(Vec::from_iter(pieces).into_iter().enumerate()), Mutex::new(Vec::new()));
        let take_pieces = || {
            for (place, piece) in std::iter::from_fn(|| left.lock().next()) {
                let result = work(piece);
                done.lock().push((place, result));
            }
        };
        CREW.with(|(crew, interrupter)| {
            if !crew.run(self.0, &take_pieces) {
                interrupter.interrupt();
            }
        });
        let mut done = done.into_inner();
        done.sort_unstable_by_key(|(place, _)| *place);
        done.into_iter().map(|(_, result)| result).collect()
    }
}
