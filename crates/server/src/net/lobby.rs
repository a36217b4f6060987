//! Where accepted connections wait while the port is full, or is behind with new ones.
//!
//! The kernel's queue is first come, first served, so a flood in it keeps everybody out. A busy port
//! therefore goes on accepting, and only peeks at each connection, which takes no buffer and little time.
//! Those that have sent a request with a key get a line for that key, and the lines take turns. A
//! connection that has sent nothing needs no place yet. If the lobby overflows, its longest line gives way.

use std::collections::{BTreeMap, VecDeque};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use freshet_host::Instant;
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use super::connection_state::STRANGER_TIMEOUT;
use super::site::Site;
use crate::keys::Tenant;

/// Several times the headers that an SDK sends.
const PEEKED_BYTES: usize = 8 << 10;

/// An accepted connection, of which nothing has been read.
pub(super) struct Guest {
    pub socket: TcpStream,
    /// The earliest that its client can have connected.
    pub opened: Instant,
    /// It seems to bring a change, which is not to wait behind a crowd of queries.
    pub is_writing: bool,
}

/// Whose line a connection waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Caller {
    /// Its first bytes are not the whole headers of a request. Under TLS none are.
    Unknown,
    /// Its request has no key, like a probe's or a peer's.
    Stranger,
    Key(Tenant),
}

pub(super) struct Lobby {
    site: Arc<Site>,
    /// None is empty.
    lines: BTreeMap<Caller, VecDeque<Guest>>,
    in_lines: usize,
    last_served: Caller,
    /// Those that have sent nothing, by their numbers of arrival. Each has a task, which gives it back once it does.
    silent: BTreeMap<u64, AbortHandle>,
    listening: JoinSet<(u64, Option<Guest>)>,
    arrivals: u64,
}

impl Lobby {
    pub fn new(site: Arc<Site>) -> Self {
        let (lines, in_lines, silent, listening, arrivals) = Default::default();
        Self { site, lines, in_lines, last_served: Caller::Stranger, silent, listening, arrivals }
    }

    /// Whether any connection is waiting for a place.
    pub fn has_lines(&self) -> bool {
        self.in_lines > 0
    }

    pub fn len(&self) -> usize {
        self.in_lines + self.silent.len()
    }

    pub fn enter(&mut self, guest: Guest) {
        let mut bytes = [0; PEEKED_BYTES];
        match guest.socket.peek(&mut bytes) {
            Ok(count @ 1..) => {
                let caller = self.caller_of(&bytes[..count]);
                let is_writing = looks_like_a_change(&bytes[..count]);
                self.lines.entry(caller).or_default().push_back(Guest { is_writing, ..guest });
                self.in_lines += 1;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let number = self.arrivals;
                self.arrivals += 1;
                let listening = async move { (number, until_it_speaks(guest).await) };
                self.silent.insert(number, self.listening.spawn(listening));
            }
            // Its client has hung up.
            Ok(0) | Err(_) => {}
        }
    }

    /// Waits until a silent connection has spoken, or has left.
    pub async fn listen(&mut self) {
        match self.listening.join_next().await {
            Some(Ok((number, guest))) => {
                self.silent.remove(&number);
                guest.into_iter().for_each(|guest| self.enter(guest));
            }
            Some(Err(_aborted)) => {}
            None => std::future::pending().await,
        }
    }

    /// The first connection of the next line in turn for which `find_place` finds one.
    pub fn next<P>(
        &mut self,
        find_place: impl Fn(Caller) -> Option<P>,
    ) -> Option<(Guest, Caller, P)> {
        let later = self.lines.range((Excluded(self.last_served), Unbounded));
        let mut callers = later.chain(self.lines.range(..=self.last_served)).map(|(it, _)| *it);
        let (caller, place) = callers.find_map(|caller| Some((caller, find_place(caller)?)))?;
        self.last_served = caller;
        Some((self.take_first(caller)?, caller, place))
    }

    /// Closes the oldest connections of the longest lines, until no more than `capacity` are left.
    pub fn shrink_to(&mut self, capacity: usize) {
        while self.len() > capacity {
            metrics::counter!("freshet_connections_turned_away_total").increment(1);
            let longest = self.lines.iter().max_by_key(|(_, line)| line.len());
            match longest.filter(|(_, line)| line.len() > self.silent.len()) {
                Some((&caller, _)) => {
                    self.take_first(caller)
                        .filter(|_| matches!(caller, Caller::Key(_)))
                        .inspect(refuse);
                }
                None => drop(self.silent.pop_first().inspect(|(_, task)| task.abort())),
            }
        }
    }

    fn take_first(&mut self, caller: Caller) -> Option<Guest> {
        let line = self.lines.get_mut(&caller)?;
        let guest = line.pop_front();
        if line.is_empty() {
            self.lines.remove(&caller);
        }
        self.in_lines -= 1;
        guest
    }

    fn caller_of(&self, bytes: &[u8]) -> Caller {
        match bytes.windows(4).position(|it| it == b"\r\n\r\n") {
            Some(end) => self.key_in(&bytes[..end]).map_or(Caller::Stranger, Caller::Key),
            None => Caller::Unknown,
        }
    }

    fn key_in(&self, head: &[u8]) -> Option<Tenant> {
        const NAME: &[u8] = b"authorization:";
        let value = head.split(|byte| *byte == b'\n').find_map(|line| {
            let (name, value) = line.split_at_checked(NAME.len())?;
            name.eq_ignore_ascii_case(NAME).then(|| value.trim_ascii())
        })?;
        let headers = HeaderMap::from_iter([(AUTHORIZATION, HeaderValue::from_bytes(value).ok()?)]);
        let grant = self.site.settings.keys.authenticate(&headers, || self.site.host.wall_time());
        Some(grant.ok()?.tenant)
    }
}

fn looks_like_a_change(request: &[u8]) -> bool {
    let target = request.strip_prefix(b"POST ");
    let path = target.and_then(|it| it.split(|byte| b" ?".contains(byte)).next());
    path.is_some_and(|path| !path.ends_with(b"/query"))
}

async fn until_it_speaks(guest: Guest) -> Option<Guest> {
    let socket = tokio::net::TcpStream::from_std(guest.socket).ok()?;
    timeout(STRANGER_TIMEOUT, socket.peek(&mut [0])).await.ok()?.ok()?;
    Some(Guest { socket: socket.into_std().ok()?, ..guest })
}

/// Tells a client that nothing was done, as far as that is possible without waiting.
fn refuse(Guest { socket, .. }: &Guest) {
    let (mut socket, body) = (socket, freshet_api::render_error(&"too many connections"));
    // Closing a socket with unread bytes resets it, which may cost the client this reply.
    let _ = socket.read(&mut [0; 4 * PEEKED_BYTES]);
    let head = format!(
        "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\nretry-after: 1\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let _ = socket.write_all(&[head.as_bytes(), &body].concat());
}
