//! Just enough HTTP/1.1 to be cheap: a request is one write to a pooled connection.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAX_HEADERS: usize = 32;
const READ_BYTES: usize = 2_048;

pub struct Reply {
    pub status: u16,
    pub body: Vec<u8>,
    /// When an SDK would send the request again, if the reply asks for that.
    pub retry_after: Option<Duration>,
    /// For a 202: the path to fetch.
    location: Option<String>,
}

/// Why there is no reply.
#[derive(Debug)]
pub enum Failure {
    /// No connection could be made, so the request had no effect.
    NotSent(io::Error),
    /// The request may have had its effect.
    Lost(io::Error),
}

/// Idle connections, by address. The most recently used goes out first.
pub struct Pool {
    idle: Mutex<HashMap<SocketAddr, Vec<TcpStream>>>,
    idle_limit_per_address: usize,
}

impl Pool {
    pub fn new(idle_limit_per_address: usize) -> Self {
        Self { idle: Mutex::default(), idle_limit_per_address }
    }

    /// Sends the bytes of a whole request, and after a 202 fetches the answer as the SDKs do. Dropping the future closes its connection.
    pub async fn send(&self, address: SocketAddr, request: &[u8]) -> Result<Reply, Failure> {
        let mut stream = match self.take(address) {
            Some(stream) => stream,
            None => connect(address).await.map_err(Failure::NotSent)?,
        };
        stream.write_all(request).await.map_err(Failure::Lost)?;
        let (mut reply, mut reusable) = read_reply(&mut stream).await.map_err(Failure::Lost)?;
        if let Some(path) = &reply.location {
            stream.write_all(&fetch_of(path, request)).await.map_err(Failure::Lost)?;
            (reply, reusable) = read_reply(&mut stream).await.map_err(Failure::Lost)?;
        }
        let mut idle = self.idle.lock();
        let idle = idle.entry(address).or_default();
        if reusable && idle.len() < self.idle_limit_per_address {
            idle.push(stream);
        }
        Ok(reply)
    }

    fn take(&self, address: SocketAddr) -> Option<TcpStream> {
        let is_open = |stream: &TcpStream| {
            stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        let mut idle = self.idle.lock();
        let idle = idle.get_mut(&address)?;
        std::iter::from_fn(|| idle.pop()).find(is_open)
    }
}

/// A GET of `path`, with the API key of `request`.
fn fetch_of(path: &str, request: &[u8]) -> Vec<u8> {
    let mut lines = request.split_inclusive(|byte| *byte == b'\n');
    let key = lines.find(|line| line.starts_with(b"Authorization:")).unwrap_or_default();
    [b"GET /", path.as_bytes(), b" HTTP/1.1\r\nHost: freshet\r\n", key, b"\r\n"].concat()
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn read_reply(stream: &mut TcpStream) -> io::Result<(Reply, bool)> {
    let mut bytes = Vec::new();
    loop {
        bytes.reserve(READ_BYTES);
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some(whole) = parse_reply(&bytes)? {
            return Ok(whole);
        }
    }
}

/// The reply and whether its connection stays open, once `bytes` hold all of it.
fn parse_reply(bytes: &[u8]) -> io::Result<Option<(Reply, bool)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = head.parse(bytes).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let header = |name: &str| {
        let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()
    };
    let rest = &bytes[head_bytes..];
    let body = match header("content-length") {
        Some(length) => rest.get(..length.parse().map_err(io::Error::other)?).map(<[u8]>::to_vec),
        None if header("transfer-encoding").is_some() => join_chunks(rest)?,
        None => Some(Vec::new()),
    };
    let reusable = !header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
    let retry_after =
        header("retry-after-ms").filter(|_| header("x-should-retry") != Some("false"));
    let retry_after = retry_after.and_then(|ms| ms.parse().ok()).map(Duration::from_millis);
    let status = head.code.unwrap_or_default();
    let location = header("location").filter(|_| status == 202);
    let location = location.map(|it| it.trim_start_matches("../").to_owned());
    Ok(body.map(|body| (Reply { status, body, retry_after, location }, reusable)))
}

fn join_chunks(mut rest: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let size = httparse::parse_chunk_size(rest).map_err(|_| io::ErrorKind::InvalidData)?;
        let httparse::Status::Complete((start, size)) = size else { return Ok(None) };
        let end = start.saturating_add(size as usize);
        let Some(next) = rest.get(end.saturating_add(2)..) else { return Ok(None) };
        if size == 0 {
            return Ok(Some(body));
        }
        body.extend_from_slice(&rest[start..end]);
        rest = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_parsed_only_when_whole() {
        let sized = "HTTP/1.1 429 No\r\nContent-Length: 5\r\n\r\nhello";
        let chunked = "HTTP/1.1 429 No\r\ntransfer-encoding: chunked\r\n\r\n\
            2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n";
        for bytes in [sized.as_bytes(), chunked.as_bytes()] {
            assert!((0..bytes.len()).all(|end| parse_reply(&bytes[..end]).unwrap().is_none()));
            let (reply, reusable) = parse_reply(bytes).unwrap().unwrap();
            assert_eq!((reply.status, &reply.body[..], reusable), (429, &b"hello"[..], true));
        }
    }
}
