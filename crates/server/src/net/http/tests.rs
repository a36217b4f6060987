//! What bytes mean, however they are cut into reads, and then whole conversations on real sockets.

use std::net::TcpListener;

use tokio::net::TcpStream;

use super::*;
use crate::net::NetworkThreads;

/// The paths and bodies of the requests in `text`, which arrives `step` bytes at a time.
fn read(text: &str, step: usize) -> Result<Vec<String>, NoRequest> {
    let (mut pieces, mut input) = (text.as_bytes().chunks(step), BytesMut::new());
    let mut more = |input: &mut BytesMut| pieces.next().map(|it| input.extend(it)).is_some();
    let (mut requests, mut head, mut seen_bytes) = (Vec::new(), empty_head(), 0);
    loop {
        let Some(mut terms) = head::take(&mut input, &mut seen_bytes, &mut head)? else {
            if more(&mut input) {
                continue;
            }
            return if input.is_empty() { Ok(requests) } else { Err(NoRequest::Ended) };
        };
        let mut request = format!("{} ", head.uri);
        loop {
            let part = terms.framing.take(&mut input).map_err(|_| NoRequest::Malformed)?;
            request += str::from_utf8(&part).unwrap();
            if terms.framing == Framing::Length(0) {
                break;
            }
            more(&mut input).then_some(()).ok_or(NoRequest::Ended)?;
        }
        requests.push(request);
        seen_bytes = 0;
        if !terms.keeps_alive {
            return Ok(requests);
        }
    }
}

const CHUNKED: &str = "POST /c HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n";
const NEXT: &str = "GET /next HTTP/1.1\r\n\r\n";

#[test]
fn requests_are_the_same_however_they_are_cut() {
    let text = format!(
        "\r\nPOST /a HTTP/1.1\r\ncontent-length: 5\r\nContent-Length: 5\r\n\r\nhello\r\n\
         GET /b?c HTTP/1.1\nhost: x\n\n\
         {CHUNKED}3 ;name=value\r\nabc\r\n0A\r\n0\r\n\r\n56789\r\n0\r\ntrailer: 1\r\n\r\n{NEXT}"
    );
    for step in 1..=text.len() {
        let requests = read(&text, step).unwrap();
        assert_eq!(requests, ["/a hello", "/b?c ", "/c abc0\r\n\r\n56789", "/next "], "{step}");
    }
}

#[test]
fn a_body_whose_end_is_in_doubt_is_refused() {
    let headers = [
        "content-length: 1\r\ncontent-length: 2",
        "content-length: +1",
        "content-length: 1, 1",
        "content-length:",
        "content-length: 18446744073709551616",
        "content-length : 1",
        "x: y\r\n content-length: 1",
        "transfer-encoding: gzip, chunked",
        "transfer-encoding: identity",
        "transfer-encoding: chunked\r\ntransfer-encoding: chunked",
    ];
    let long = format!("1;{}\r\na\r\n", "x".repeat(5000));
    let chunks =
        ["\r\n", "+1\r\na\r\n", " 1\r\na\r\n", "1\na\r\n", "1;\ra\r\na\r\n", "1\r\nab\r\n"];
    let chunks = chunks.into_iter().chain(["1\r\na\n", "10000000000000001\r\na\r\n", &long]);
    let texts = (headers.into_iter().map(|it| format!("POST / HTTP/1.1\r\n{it}\r\n\r\n")))
        .chain(chunks.map(|it| format!("{CHUNKED}{it}")))
        .chain(
            ["GET / HTTP/1.1\r\n".into(), "a: 1\r\n".repeat(17)]
                .map(|trailers: String| format!("{CHUNKED}0\r\n{trailers}\r\n")),
        )
        .chain([CHUNKED.replace("1.1", "1.0")]);
    for (text, step) in texts.flat_map(|it| [(it.clone(), 1), (it, 1 << 20)]) {
        assert_eq!(read(&format!("{text}0\r\n\r\n"), step), Err(NoRequest::Malformed), "{text:?}");
    }
}

#[test]
fn no_request_is_read_behind_one_that_ends_its_connection() {
    for (first, goes_on) in [
        ("GET / HTTP/1.1\r\nConnection: TE, Close\r\n\r\n", false),
        ("GET / HTTP/1.0\r\n\r\n", false),
        ("GET / HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n", true),
        (
            "GET / HTTP/1.1\r\ncontent-length: 1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n",
            false,
        ),
    ] {
        assert_eq!(read(&format!("{first}{NEXT}"), 7).unwrap().len() == 2, goes_on, "{first}");
    }
}

#[test]
fn a_head_has_limits() {
    let with = |headers: String| format!("GET / HTTP/1.1\r\n{headers}\r\n");
    let of_size = |bytes: usize| with(format!("a: {}\r\n", "a".repeat(bytes - 23)));
    for step in [1, 1 << 20] {
        assert!(read(&of_size(MAX_HEAD_BYTES), step).is_ok());
        assert_eq!(read(&of_size(MAX_HEAD_BYTES + 1), step), Err(NoRequest::TooLarge));
        assert_eq!(read(&with("a: b\r\n".repeat(101)), step), Err(NoRequest::TooLarge));
    }
}

#[test]
fn no_header_outlives_its_request() {
    let lists = ["a:1 b:2", "a:3 b:2", "A:3 c:2", "a:3", "a:1 a:2", "a:1 b:2", "b:1 a:2", ""];
    let mut head = empty_head();
    for list in lists.iter().flat_map(|first| lists.iter().flat_map(move |then| [first, then])) {
        let lines = String::from_iter(list.split_whitespace().map(|it| format!("{it}\r\n")));
        let mut input = BytesMut::from(format!("GET / HTTP/1.1\r\n{lines}\r\n").as_str());
        head::take(&mut input, &mut 0, &mut head).unwrap().unwrap();
        let found =
            head.headers.iter().map(|(name, it)| format!("{name}:{}", it.to_str().unwrap()));
        assert_eq!(Vec::from_iter(found).join(" "), list.to_lowercase());
    }
}

/// A connection that has the head of a request in hand, and its client.
async fn begin(request: &str) -> (Http, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    client.write_all(request.as_bytes()).await.unwrap();
    let threads = NetworkThreads::start(2).unwrap();
    let (io, lookout) = threads.adopt(listener.accept().unwrap().0).unwrap();
    let mut http = Http::new(io, lookout);
    http.next_request(&mut empty_head(), || false).await.unwrap();
    (http, client)
}

/// Whether the connection could have gone on after the reply, and all that the client got but the date.
async fn finish(mut http: Http, mut client: TcpStream) -> (bool, String) {
    let goes_on = http.reply(Response::new("body".into()), false).await.unwrap();
    http.close().await;
    let mut text = String::new();
    client.read_to_string(&mut text).await.unwrap();
    (goes_on, Vec::from_iter(text.lines().filter(|it| !it.starts_with("date: "))).join("|"))
}

#[tokio::test]
async fn a_reply_to_head_has_a_length_and_no_body() {
    let (http, client) = begin("HEAD / HTTP/1.1\r\n\r\n").await;
    assert_eq!(finish(http, client).await, (true, "HTTP/1.1 200 OK|content-length: 4|".into()));
}

#[tokio::test]
async fn a_body_is_invited_only_if_it_is_read_and_otherwise_ends_the_connection() {
    let request = "POST / HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1\r\n\r\n";
    let (http, client) = begin(request).await;
    let refused = "HTTP/1.1 200 OK|content-length: 4|connection: close||body";
    assert_eq!(finish(http, client).await, (false, refused.into()));

    let (mut http, mut client) = begin(request).await;
    assert!(futures::poll!(http.frame()).is_pending());
    client.write_all(b"a").await.unwrap();
    assert_eq!(http.frame().await.unwrap().unwrap().into_data().unwrap(), "a");
    let invited = "HTTP/1.1 100 Continue||HTTP/1.1 200 OK|content-length: 4||body";
    assert_eq!(finish(http, client).await, (true, invited.into()));
}

#[tokio::test]
async fn a_hang_up_is_seen_behind_any_amount_of_further_requests() {
    for further in [0, 1, 1000] {
        let (mut http, client) = begin(&NEXT.repeat(1 + further)).await;
        assert!(!http.has_hung_up().await);
        drop(client);
        assert_eq!(http.unless_hung_up(std::future::pending::<()>()).await, None);
        assert!(http.has_hung_up().await);
    }
}
