//! End-to-end tests: real processes and sockets, with the bucket 100-200 ms away.
//!
//! They assert outcomes and counts, never speed. A failed test prints where its logs were kept.
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "tests of real processes")]

mod access;
mod audit_log;
mod backpressure;
mod backup_safety;
mod backups;
mod bench;
mod caches;
mod collection;
mod connections;
mod customer_keys;
mod dev_command;
mod doctor;
mod durability;
mod emulator;
mod erasure;
mod failover;
mod fencing;
mod fixture;
mod followers;
mod freshness;
mod gateway;
mod greedy;
mod import_export;
mod import_many;
mod import_ordinary;
mod import_refusals;
mod import_whole;
mod key_lifecycle;
mod large_rows;
mod location;
mod monitoring;
mod neighbours;
mod older_bucket;
mod other_stores;
mod probes;
mod proxy;
mod rare_names;
mod raw;
mod recall;
mod repairs;
mod revocation;
mod server;
mod serving;
mod settings;
mod slow_link;
mod status_command;
mod stored_buckets;
mod table;
mod text_index;
mod tool;
mod upgrade;
mod verify;
mod versions;
