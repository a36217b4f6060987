//! A durable S3 stand-in with injectable faults.
