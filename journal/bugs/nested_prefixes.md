# One tenant's prefix silently covered another's

- **Status:** fixed
- **Harm:** security
- **Test:** `a_prefix_within_or_around_another_tenants_is_refused_unless_it_is_meant` in `crates/freshet/tests/cluster/access.rs`

## How it showed

A review made keys for `acme-` and `acme-labs-`. Both end with a separator, as the guide asks. The first read and deleted the second's namespace.

## Cause

`freshet key` appended to the file without reading it.

## Fix

It locks and reads the file, and refuses a prefix within or around that of another name, unless `--allow-overlap` is given. Equal prefixes stay allowed, as for a reader beside a writer: nobody types one without meaning those namespaces.

A node only warns of a file that was made in another way. To refuse its keys would lock tenants out at an upgrade, and a mark for overlaps that are meant would make older nodes refuse the entry.
To let the longest prefix win would take a firm's own namespaces from it whenever one of its teams got a key.

## Attempts to break it

An independent tester tried the shorter prefix second, an overlap in a key's second prefix, `t1` beside `t10`, and an empty prefix. Each was refused.
