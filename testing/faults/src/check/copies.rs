//! A copy holds its source as of one instant during the copy. So what is later read from it is
//! checked as a read of the source, made while the copy was.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{Promise, Report};
use crate::record::{Exchange, Record};
use crate::request::Request;

/// Takes the copies out of `namespaces`, and returns their reads by source.
pub fn as_reads_of_sources<'a>(
    record: &'a Record,
    namespaces: &mut BTreeMap<&str, Vec<&Exchange>>,
    report: &mut Report,
) -> BTreeMap<&'a str, Vec<Exchange>> {
    let mut reads: BTreeMap<&str, Vec<Exchange>> = BTreeMap::new();
    for copy in &record.exchanges {
        let Request::Copy(name) = &copy.request else { continue };
        let mut first: Option<Value> = None;
        let exchanges = namespaces.remove(name.as_str()).unwrap_or_default();
        for read in exchanges.iter().filter(|read| read.request != Request::Drop && read.answered())
        {
            let content = read.body::<Value>().unwrap_or_default()["results"].take();
            if !read.succeeded() {
                if copy.succeeded() || first.is_some() {
                    report.violate_at(Promise::Durable, read, "the copy is gone");
                }
            } else if copy.refused() {
                report.violate_at(Promise::RefusalsApplyNothing, read, "a refused copy exists");
            } else if let Some(first) = &first {
                if *first != content {
                    report.violate_at(Promise::Linearizable, read, "the copy has changed");
                }
            } else {
                first = Some(content);
                let returned = if copy.succeeded() { copy.returned } else { read.returned };
                let read = Exchange { sent: copy.sent, returned, ..(*read).clone() };
                reads.entry(&copy.namespace).or_default().push(read);
                report.count("copies checked", 1);
            }
        }
    }
    reads
}
