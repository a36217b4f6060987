//! S3.
#![allow(unused_variables)]
use std::sync::Arc;
/// The bucket's address or settings make no sense.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadSettings(pub String);
/// A bucket that speaks S3.
pub struct S3Store {}
impl S3Store {
    /// The store at `s3://bucket[/prefix]`, with the `AWS_*` settings in the environment.
    pub fn from_env(url: &str) -> Result<Arc<dyn crate::Store>, BadSettings> {
        todo!()
    }
}
