//! Bodies on their way in and out, at the pace of their links. One that does not match its digest is refused.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::StreamExt;
use s3s::dto::StreamingBlob;
use s3s::{S3Result, s3_error};
use tokio::time::Instant;

use crate::call::{Call, internal};
use crate::faults::Defect;
use crate::links::Direction;
use crate::store::{Intake, Piece};

/// A `crc` that was sent becomes that of what arrived, for the reply.
pub(crate) async fn receive(
    call: &Call,
    mut intake: Intake,
    body: Option<StreamingBlob>,
    (content_md5, crc): (Option<String>, &mut Option<String>),
) -> S3Result<Intake> {
    let (start, mut chunks) = (Instant::now(), futures::stream::iter(body).flatten());
    let mut own_crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    while let Some(chunk) = chunks.next().await {
        let mut chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        if call.is_damaged() && intake.received_bytes() == 0 && !chunk.is_empty() {
            chunk = [&[chunk[0] ^ 1], &chunk[1..]].concat().into();
        }
        let mut left = chunk.len();
        while left > 0 {
            left -= call.carry(Direction::ToStore, left).await;
        }
        own_crc.update(&chunk);
        intake = intake.push(chunk).await.map_err(internal)?;
        call.pace(start, intake.received_bytes()).await;
    }
    call.count(|counts| counts.put_bytes += intake.received_bytes());
    let own_crc = STANDARD.encode(own_crc.finalize().to_be_bytes());
    let differs = content_md5.is_some_and(|sent| sent != STANDARD.encode(intake.md5()))
        || crc.as_mut().is_some_and(|sent| std::mem::replace(sent, own_crc.clone()) != own_crc);
    if differs && !call.meets(Defect::IgnoresDigest) {
        return Err(s3_error!(BadDigest));
    }
    Ok(intake)
}

/// The body of a reply, on its way.
struct Sending {
    call: Call,
    start: Instant,
    pieces: std::vec::IntoIter<Piece>,
    /// Loaded, but not yet sent.
    chunk: Bytes,
    sent_bytes: u64,
}

impl Sending {
    async fn next(mut self) -> std::io::Result<Option<(Bytes, Self)>> {
        if self.chunk.is_empty() {
            let Some(piece) = self.pieces.next() else { return Ok(None) };
            self.chunk = piece.load().await?;
        }
        let bytes = self.call.carry(Direction::ToClient, self.chunk.len()).await;
        self.sent_bytes += bytes as u64;
        self.call.pace(self.start, self.sent_bytes).await;
        self.call.wait_to_send().await;
        Ok(Some((self.chunk.split_to(bytes), self)))
    }
}

pub(crate) fn send(call: Call, pieces: Vec<Piece>) -> StreamingBlob {
    let (start, pieces) = (Instant::now(), pieces.into_iter());
    let sending = Sending { call, start, pieces, chunk: Bytes::new(), sent_bytes: 0 };
    StreamingBlob::wrap(futures::stream::try_unfold(sending, Sending::next))
}
