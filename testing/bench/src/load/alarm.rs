//! Sleeping more precisely than Tokio's timer, whose lateness of up to two milliseconds would be
//! added to every latency.

use std::io;

use crate::clock::{self, Micros};

/// Tokio's timer is used where there is no better one.
pub struct Alarm {
    /// A kernel timer, which becomes readable as a pipe does.
    #[cfg(target_os = "linux")]
    timer: tokio::net::unix::pipe::Receiver,
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { timer: tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer)? })
    }

    pub async fn sleep(&self, span: Micros) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        let (seconds, micros) = (span / clock::SECOND, span % clock::SECOND);
        // The extra nanosecond keeps a span of zero from disarming the timer.
        let it_value = Timespec { tv_sec: seconds as _, tv_nsec: (micros * 1_000 + 1) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.timer.readable().await?;
        // Setting the timer empties it, so it need not be read; Tokio must only think it was.
        let _ = self.timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self {})
    }

    pub async fn sleep(&self, span: Micros) -> io::Result<()> {
        tokio::time::sleep_until(clock::instant(clock::now() + span)).await;
        Ok(())
    }
}
