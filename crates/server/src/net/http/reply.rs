//! Writes a reply's first line and headers.

use std::cell::RefCell;
use std::time::SystemTime;

use bytes::Bytes;
use http::Response;

use super::head::Terms;

thread_local! {
    /// The second for which the date was last formatted, and its text.
    static DATE: RefCell<(u64, String)> = const { RefCell::new((u64::MAX, String::new())) };
}

/// Replaces `output` with the head of `response`, which says whether the connection `goes_on`.
pub(super) fn write_head(
    response: &Response<Bytes>,
    terms: &Terms,
    goes_on: bool,
    output: &mut Vec<u8>,
) {
    let status = response.status();
    output.clear();
    output.extend_from_slice(if terms.is_old { b"HTTP/1.0 " } else { b"HTTP/1.1 " });
    output.extend_from_slice(status.as_str().as_bytes());
    output.push(b' ');
    output.extend_from_slice(status.canonical_reason().unwrap_or_default().as_bytes());
    let mut header = |name: &str, value: &[u8]| {
        [b"\r\n", name.as_bytes(), b": ", value].iter().for_each(|it| output.extend_from_slice(it));
    };
    response.headers().iter().for_each(|(name, value)| header(name.as_str(), value.as_bytes()));
    if !status.is_informational() {
        header("content-length", itoa::Buffer::new().format(response.body().len()).as_bytes());
        if !goes_on {
            header("connection", b"close");
        } else if terms.is_old {
            header("connection", b"keep-alive");
        }
    }
    let now = SystemTime::now().max(SystemTime::UNIX_EPOCH);
    let second = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    DATE.with_borrow_mut(|date| {
        if date.0 != second {
            *date = (second, httpdate::fmt_http_date(now));
        }
        header("date", date.1.as_bytes());
    });
    output.extend_from_slice(b"\r\n\r\n");
}
