//! Asks Linux to run a thread sooner when it wakes, in return for shorter turns.
//!
//! When every core is busy, say with an indexer's merge, a thread that wakes may wait for some
//! milliseconds, until another's time slice ends. A forwarded query wakes threads four times. Since
//! Linux 6.12, a thread with a shorter slice goes first. That needs no privilege, since its share of the
//! processor stays the same. Older kernels ignore the request.

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "a system call that no safe wrapper offers")]
pub(super) fn shorten() {
    /// Long enough for most brief searches to end within one slice.
    const SLICE_NANOS: u64 = 300_000;

    if freshet_host::knob!("K_SLICE", 1.0) == 0.0 { return; }
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    // SAFETY: the call takes no pointer, and changes nothing.
    if unsafe { libc::sched_getscheduler(0) } != libc::SCHED_OTHER {
        return;
    }
    // The lanes' threads, which this one may start, are to have the usual slice. Linux ignores this
    // flag beside `SCHED_FLAG_KEEP_POLICY`, so an operator's own policy is kept by the check above.
    let flags = libc::SCHED_FLAG_RESET_ON_FORK;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: flags as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: SLICE_NANOS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the structure, which holds its own size.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, "could not shorten a thread's time slice");
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn shorten() {}
