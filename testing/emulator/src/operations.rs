//! The S3 operations, each a [`Call`] around one access to the store.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use s3s::dto::*;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::time::Instant;

use crate::bodies::{receive, send};
use crate::call::{Call, Client, Shared, internal};
use crate::faults::{Defect, Operation};
use crate::quirks::{LONG_UPLOAD_ID_BYTES, Quirk};
use crate::store::{Change, Condition, Reading, Record, Store, Verdict};
use crate::uploads::Uploads;

/// The most keys in a page of a listing, or in one delete.
const MAX_KEYS: usize = 1000;
/// S3 copies no larger object in one request.
const MAX_COPY_BYTES: u64 = 5 << 30;
const PLAIN_PUT: Operation = Operation::Put { conditional: false };

type Reply<T> = S3Result<S3Response<T>>;

#[derive(Clone)]
pub(crate) struct Operations {
    shared: Arc<Shared>,
    uploads: Arc<Uploads>,
}

impl Operations {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, uploads: Arc::default() }
    }

    async fn admit(&self, extensions: &http::Extensions, operation: Operation, key: &str) -> Call {
        let client = extensions.get::<Client>().expect("the server names every client").clone();
        Call::admit(&self.shared, client, operation, key).await
    }

    async fn delete(&self, extensions: &http::Extensions, keys: Vec<String>) -> S3Result<()> {
        let first = keys.first().map_or("", String::as_str);
        let call = self.admit(extensions, Operation::Delete, first).await;
        let shared = Arc::clone(&self.shared);
        let deleting =
            async move { shared.store.commit(Change::Delete(keys)).await.map_err(internal) };
        call.perform_change(deleting).await.map(drop)
    }
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let input = request.input;
        let key = full_key(&input.bucket, &input.key);
        let call = self.admit(&request.extensions, Operation::Get, &key).await;
        let choose =
            |bytes| input.range.map_or(0..bytes, |range| range.check(bytes).unwrap_or(0..0));
        let reading = async { read(&self.shared.store, &key, choose) };
        let Reading { record, range, pieces } = call.perform(reading).await?;
        if call.meets(Defect::StaleRead) {
            return Err(s3_error!(NoSuchKey));
        }
        check_key(&self.shared, &record.key_name)?;
        check_read(&record, input.if_match, input.if_none_match)?;
        if input.range.is_some() && range.is_empty() {
            return Err(s3_error!(InvalidRange));
        }
        let length = range.end - range.start;
        call.count(|counts| counts.get_bytes += length);
        let content_range = || format!("bytes {}-{}/{}", range.start, range.end - 1, record.bytes);
        Ok(S3Response::new(GetObjectOutput {
            body: Some(send(call, pieces)),
            content_length: Some(length as i64),
            content_range: input.range.map(|_| content_range()),
            e_tag: Some(ETag::Strong(record.tag())),
            last_modified: Some(modified(&record)),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let input = request.input;
        let key = full_key(&input.bucket, &input.key);
        let call = self.admit(&request.extensions, Operation::Get, &key).await;
        let record = call.perform(async { read(&self.shared.store, &key, |_| 0..0) }).await?.record;
        check_read(&record, input.if_match, input.if_none_match)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(record.bytes as i64),
            e_tag: Some(ETag::Strong(record.tag())),
            last_modified: Some(modified(&record)),
            ..Default::default()
        }))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let input = request.input;
        let key = full_key(&input.bucket, &input.key);
        let (condition, operation) = write_condition(input.if_match, input.if_none_match)?;
        let call = self.admit(&request.extensions, operation, &key).await;
        let ssekms_key_id = input.ssekms_key_id;
        let key_name = key_name(input.server_side_encryption, ssekms_key_id.clone())?;
        let intake = self.shared.store.intake(false);
        let mut checksum_crc64nvme = input.checksum_crc64nvme;
        let digests = (input.content_md5, &mut checksum_crc64nvme);
        let part = receive(&call, intake, input.body, digests).await?.finish();
        let is_unchecked = call.meets(Defect::IgnoresCondition)
            || call.meets(Defect::MatchesAbsentKey)
                && holds(&self.shared.store, &key, &Condition::Absent)
            || call.meets(Defect::ChecksThenWrites) && holds(&self.shared.store, &key, &condition);
        let condition = if is_unchecked { Condition::None } else { condition };
        let (shared, is_lost) = (Arc::clone(&self.shared), call.meets(Defect::LosesWrite));
        let saving = async move {
            let part = part.await.map_err(internal)?;
            if is_lost {
                return Ok(ETag::Strong(part.tag()));
            }
            check_key(&shared, &key_name)?;
            save(&shared.store, Change::Put { key, parts: vec![part], condition, key_name }).await
        };
        let e_tag = Some(call.perform_change(saving).await?);
        Ok(S3Response::new(PutObjectOutput {
            e_tag,
            ssekms_key_id,
            checksum_crc64nvme,
            ..Default::default()
        }))
    }

    /// It takes as long as one connection would to carry the object, and counts as a PUT of no bytes.
    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let input = request.input;
        let CopySource::Bucket { bucket, key: from, .. } = &input.copy_source else {
            return Err(s3_error!(NotImplemented, "only a bucket can be the source of a copy"));
        };
        let (from, key) = (full_key(bucket, from), full_key(&input.bucket, &input.key));
        let call = self.admit(&request.extensions, PLAIN_PUT, &key).await;
        let (shared, pacer) = (Arc::clone(&self.shared), call.clone());
        // As on S3, a copy does not inherit its original's key.
        let key_name = key_name(input.server_side_encryption, input.ssekms_key_id)?;
        let copying = async move {
            let Reading { record, pieces, .. } = read(&shared.store, &from, |bytes| 0..bytes)?;
            check_key(&shared, &record.key_name).and(check_key(&shared, &key_name))?;
            if record.bytes > MAX_COPY_BYTES {
                return Err(s3_error!(InvalidRequest, "the source is larger than 5 GiB"));
            }
            let (start, mut intake) = (Instant::now(), shared.store.intake(false));
            for piece in pieces {
                let chunk = piece.load().await.map_err(internal)?;
                intake = intake.push(chunk).await.map_err(internal)?;
                pacer.pace(start, intake.received_bytes()).await;
            }
            let parts = vec![intake.finish().await.map_err(internal)?];
            save(&shared.store, Change::Put { key, parts, condition: Condition::None, key_name })
                .await
        };
        let e_tag = Some(call.perform_change(copying).await?);
        let copy_object_result = Some(CopyObjectResult { e_tag, ..Default::default() });
        Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let key = full_key(&request.input.bucket, &request.input.key);
        self.delete(&request.extensions, vec![key]).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MAX_KEYS {
            return Err(s3_error!(MalformedXML, "more than {MAX_KEYS} keys"));
        }
        let keys = delete.objects.iter().map(|object| full_key(&bucket, &object.key)).collect();
        self.delete(&request.extensions, keys).await?;
        let report = |object: ObjectIdentifier| DeletedObject {
            key: Some(object.key),
            ..Default::default()
        };
        let deleted =
            (delete.quiet != Some(true)).then(|| delete.objects.into_iter().map(report).collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let prefix = full_key(&input.bucket, input.prefix.as_deref().unwrap_or(""));
        let call = self.admit(&request.extensions, Operation::List, &prefix).await;
        let mut page = call.perform(async { list(&self.shared.store, &prefix, input) }).await?;
        if call.meets(Defect::StaleListing) {
            page.contents = None;
        }
        Ok(S3Response::new(page))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput {
            bucket, key, server_side_encryption, ssekms_key_id, ..
        } = request.input;
        let key_name = key_name(server_side_encryption, ssekms_key_id)?;
        let call = self.admit(&request.extensions, PLAIN_PUT, &full_key(&bucket, &key)).await;
        let has_long_ids = self.shared.faults.borrow().quirks.contains(&Quirk::ShortNames);
        let id_bytes = if has_long_ids { LONG_UPLOAD_ID_BYTES } else { 32 };
        let begin = async {
            check_key(&self.shared, &key_name)
                .map(|()| self.uploads.begin(id_bytes, key_name.clone()))
        };
        let upload_id = Some(call.perform(begin).await?);
        let (bucket, key) = (Some(bucket), Some(key));
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket,
            key,
            upload_id,
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput {
            bucket,
            key,
            body,
            upload_id,
            part_number,
            content_md5,
            mut checksum_crc64nvme,
            ..
        } = request.input;
        let call = self.admit(&request.extensions, PLAIN_PUT, &full_key(&bucket, &key)).await;
        let digests = (content_md5, &mut checksum_crc64nvme);
        let part = receive(&call, self.shared.store.intake(true), body, digests).await?.finish();
        let uploads = Arc::clone(&self.uploads);
        let adding = async move {
            let part = part.await.map_err(internal)?;
            let tag = ETag::Strong(part.tag());
            uploads.add(&upload_id, part_number, part).map(|()| tag)
        };
        let e_tag = Some(call.perform_change(adding).await?);
        Ok(S3Response::new(UploadPartOutput { e_tag, checksum_crc64nvme, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let input = request.input;
        let key = full_key(&input.bucket, &input.key);
        let (condition, operation) = write_condition(input.if_match, input.if_none_match)?;
        let call = self.admit(&request.extensions, operation, &key).await;
        let listed = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let (shared, uploads) = (Arc::clone(&self.shared), Arc::clone(&self.uploads));
        let saving = async move {
            let key_name = uploads.key_name(&input.upload_id);
            check_key(&shared, &key_name)?;
            let parts = uploads.complete(&input.upload_id, &listed)?;
            save(&shared.store, Change::Put { key, parts, condition, key_name }).await
        };
        let e_tag = Some(call.perform_change(saving).await?);
        let (bucket, key) = (Some(input.bucket), Some(input.key));
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket,
            key,
            e_tag,
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let key = full_key(&request.input.bucket, &request.input.key);
        let call = self.admit(&request.extensions, Operation::Delete, &key).await;
        call.perform(async { self.uploads.abort(&request.input.upload_id) }).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}

/// The customer's key that a write asks for, or empty.
fn key_name(kind: Option<ServerSideEncryption>, id: Option<String>) -> S3Result<String> {
    if id.is_some() && kind.is_none_or(|kind| kind.as_str() != ServerSideEncryption::AWS_KMS) {
        return Err(s3_error!(
            InvalidArgument,
            "a key needs x-amz-server-side-encryption: aws:kms"
        ));
    }
    Ok(id.unwrap_or_default())
}

fn check_key(shared: &Shared, key_name: &String) -> S3Result<()> {
    if !shared.faults.borrow().revoked_keys.contains(key_name) {
        return Ok(());
    }
    if shared.faults.borrow().quirks.contains(&crate::Quirk::DeniesKeysPlainly) {
        return Err(S3Error::new(S3ErrorCode::AccessDenied));
    }
    if shared.faults.borrow().quirks.contains(&crate::Quirk::FailsUnderKeys) {
        return Err(S3Error::new(S3ErrorCode::ServiceUnavailable));
    }
    let code = S3ErrorCode::Custom("KMS.DisabledException".into());
    let mut error = S3Error::with_message(code, format!("{key_name} is disabled."));
    error.set_status_code(http::StatusCode::BAD_REQUEST);
    Err(error)
}

fn full_key(bucket: &str, key: &str) -> String {
    format!("{bucket}/{key}")
}

fn modified(record: &Record) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(record.modified_ms)).into()
}

fn read(
    store: &Store,
    key: &str,
    choose: impl Fn(u64) -> std::ops::Range<u64>,
) -> S3Result<Reading> {
    store.read(key, choose).map_err(internal)?.ok_or_else(|| s3_error!(NoSuchKey))
}

fn check_read(
    record: &Record,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    let matches = |condition: ETagCondition| {
        condition.as_etag().is_none_or(|tag| tag.value() == record.tag())
    };
    if !if_match.is_none_or(matches) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.is_some_and(matches) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

fn write_condition(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<(Condition, Operation)> {
    let condition = match (if_match, if_none_match) {
        (None, None) => return Ok((Condition::None, PLAIN_PUT)),
        (None, Some(ETagCondition::Any)) => Condition::Absent,
        (Some(ETagCondition::Any), None) => Condition::Present,
        (Some(ETagCondition::ETag(tag)), None) => Condition::Matches(tag.into_value()),
        _ => return Err(s3_error!(NotImplemented, "S3 has no such condition on a write")),
    };
    Ok((condition, Operation::Put { conditional: true }))
}

/// Whether `condition` holds just now. A sound write leaves that to the store, as it commits.
fn holds(store: &Store, key: &str, condition: &Condition) -> bool {
    let tag = read(store, key, |_| 0..0).ok().map(|reading| reading.record.tag());
    match condition {
        Condition::None => true,
        Condition::Absent => tag.is_none(),
        Condition::Present => tag.is_some(),
        Condition::Matches(expected) => tag.as_ref() == Some(expected),
    }
}

async fn save(store: &Store, put: Change) -> S3Result<ETag> {
    match store.commit(put).await.map_err(internal)? {
        Verdict::Saved { tag } => Ok(ETag::Strong(tag)),
        Verdict::PreconditionFailed => Err(s3_error!(PreconditionFailed)),
        Verdict::NoSuchKey | Verdict::Deleted => Err(s3_error!(NoSuchKey)),
    }
}

/// One page of a listing. Its continuation token is the last key that the page covers.
fn list(store: &Store, prefix: &str, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let limit = input.max_keys.map_or(MAX_KEYS, |limit| limit.clamp(0, MAX_KEYS as i32) as usize);
    let after = input.continuation_token.as_deref().or(input.start_after.as_deref());
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let key_start = input.bucket.len() + 1;
    let (mut objects, mut folders) = (Vec::new(), Vec::<CommonPrefix>::new());
    let (mut last, mut truncated) = (String::new(), false);
    let visit = |key: &str, record: Record| {
        let folder = delimiter.and_then(|delimiter| {
            let end = prefix.len() + key[prefix.len()..].find(delimiter)? + delimiter.len();
            Some(&key[key_start..end])
        });
        if folder.is_none() || folder != folders.last().and_then(|last| last.prefix.as_deref()) {
            truncated = objects.len() + folders.len() == limit;
            match folder {
                _ if truncated => return false,
                Some(folder) => folders.push(CommonPrefix { prefix: Some(folder.to_owned()) }),
                None => objects.push(listed(&key[key_start..], &record)),
            }
        }
        key[key_start..].clone_into(&mut last);
        true
    };
    store.scan(prefix, &full_key(&input.bucket, after.unwrap_or("")), visit).map_err(internal)?;
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        max_keys: Some(limit as i32),
        key_count: Some((objects.len() + folders.len()) as i32),
        is_truncated: Some(truncated),
        next_continuation_token: truncated.then_some(last),
        contents: Some(objects),
        common_prefixes: Some(folders),
        ..Default::default()
    })
}

fn listed(key: &str, record: &Record) -> Object {
    Object {
        key: Some(key.to_owned()),
        size: Some(record.bytes as i64),
        e_tag: Some(ETag::Strong(record.tag())),
        last_modified: Some(modified(record)),
        ..Default::default()
    }
}
