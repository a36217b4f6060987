//! Waits for the sockets' events. On Linux a thread that stalls here keeps no other from taking them.

use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::{Registry, Token};
use rustix::event::{PollFd, PollFlags};

/// The most events that a thread takes at once. Keys take turns only among those that have been taken.
const MAX_EVENTS: usize = 1024;

/// What has happened to a socket.
#[derive(Clone, Copy)]
pub(super) struct Event {
    pub token: Token,
    pub is_readable: bool,
    pub is_writable: bool,
    pub has_ended: bool,
}

pub(super) struct Poller {
    pub registry: Registry,
    #[cfg(not(target_os = "linux"))]
    poll: parking_lot::Mutex<(mio::Poll, mio::Events)>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self {
            registry: poll.registry().try_clone()?,
            #[cfg(not(target_os = "linux"))]
            poll: (poll, mio::Events::with_capacity(MAX_EVENTS)).into(),
        })
    }

    /// Whether there are events, or some come within `wait`. It takes none.
    pub fn has_events(&self, wait: Duration) -> bool {
        let mut asked = [PollFd::new(&self.registry, PollFlags::IN)];
        rustix::event::poll(&mut asked, Some(&wait.try_into().unwrap_or_default())) == Ok(1)
    }

    /// Gives `handle` the events that there are, or the first that come within `timeout`.
    pub fn take_events(&self, mut timeout: Option<Duration>, handle: impl FnMut(Event)) {
        // The wait would be rounded up to a millisecond.
        if let Some(wait) = timeout.filter(|wait| wait.as_millis() == 0 && !wait.is_zero()) {
            if !self.has_events(wait) {
                return;
            }
            timeout = Some(Duration::ZERO);
        }
        if let Err(error) = self.wait(timeout, handle) {
            // A process that was stopped and continued is interrupted.
            assert_eq!(error.kind(), ErrorKind::Interrupted, "the poller is open");
        }
    }

    /// `mio` lets only one thread wait at a time.
    #[cfg(target_os = "linux")]
    fn wait(&self, timeout: Option<Duration>, mut handle: impl FnMut(Event)) -> io::Result<()> {
        use rustix::event::epoll::{self, EventFlags};
        let mut room = [const { std::mem::MaybeUninit::uninit() }; MAX_EVENTS];
        let timeout = timeout.map(|it| it.try_into().unwrap_or_default());
        for &mut epoll::Event { flags, data } in
            epoll::wait(&self.registry, &mut room, timeout.as_ref())?.0
        {
            handle(Event {
                token: Token(data.u64() as usize),
                is_readable: flags.contains(EventFlags::IN),
                is_writable: flags.contains(EventFlags::OUT),
                has_ended: flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR),
            });
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    fn wait(&self, timeout: Option<Duration>, mut handle: impl FnMut(Event)) -> io::Result<()> {
        let is_look = timeout == Some(Duration::ZERO);
        let poll = if is_look { self.poll.try_lock() } else { Some(self.poll.lock()) };
        // If another thread has the poller, that takes the events.
        let Some(mut poll) = poll else { return Ok(()) };
        let (poll, events) = &mut *poll;
        poll.poll(events, timeout)?;
        for event in &*events {
            handle(Event {
                token: event.token(),
                is_readable: event.is_readable(),
                is_writable: event.is_writable(),
                has_ended: event.is_read_closed() || event.is_write_closed() || event.is_error(),
            });
        }
        Ok(())
    }
}
