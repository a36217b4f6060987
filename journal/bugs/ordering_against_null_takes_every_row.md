# A delete from infinity on took every row

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_write_cannot_order_against_null` in `crates/api/tests/wire/filters.rs`

## How it showed

A review of the promises noted that an SDK sends an infinity as null. `["score", "Gte", null]` is true of every row.

## Cause

Null is below every value, in writes as in queries.

## Fix

In a write's filter or condition, the four orderings refuse a literal null.
