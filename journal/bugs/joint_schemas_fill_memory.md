# Queries across many schemas outgrew a node's memory

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of overload
- **Test:** `a_part_is_sent_only_the_attributes_that_the_query_names` in `crates/server/tests/across.rs`

## How it showed

16 clients filtered 1,000 namespaces by an attribute that one had. The coordinator took 700 MiB of its 512, and answered
none.

## Cause

Each step carried the union of all the schemas, uncharged, 128 at a time.

## Fix

A step carries only the vectors, and the attributes that the query names. Its schema and its statistics count towards
the query's charge, and towards how many steps go at once.
