//! A client that writes HTTP by hand, so that it can stop or hang up at any byte.

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

pub struct Raw(pub BufReader<TcpStream>);

/// A request's first line and headers. `more` has further headers, each with its line's end.
pub fn head(method_and_path: &str, key: &str, body_bytes: usize, more: &str) -> String {
    format!(
        "{method_and_path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {key}\r\n\
         Content-Length: {body_bytes}\r\n{more}\r\n"
    )
}

impl Raw {
    pub async fn connect(url: &str) -> Self {
        let (_, address) = url.split_once("://").unwrap();
        Self(BufReader::new(TcpStream::connect(address).await.unwrap()))
    }

    /// Returns once the node has accepted the headers, and waits for the body.
    pub async fn begin(url: &str, method_and_path: &str, key: &str, body_bytes: usize) -> Self {
        let mut raw = Self::connect(url).await;
        raw.send(head(method_and_path, key, body_bytes, "Expect: 100-continue\r\n")).await;
        assert_eq!(raw.status().await, Some(100));
        raw
    }

    pub async fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// Reads a reply's headers. `None` if the connection ends first.
    pub async fn status(&mut self) -> Option<u16> {
        self.headers().await?.split(' ').nth(1)?.parse().ok()
    }

    /// The same, as text.
    pub async fn headers(&mut self) -> Option<String> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            self.0.read_line(&mut head).await.ok().filter(|bytes| *bytes > 0)?;
        }
        Some(head)
    }
}
