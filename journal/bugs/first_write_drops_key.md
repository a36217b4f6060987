# A first write with a customer's key and no rows threw the key away

- **Status:** fixed
- **Harm:** security
- **Test:** `test_a_first_write_with_no_rows_fixes_the_key_too` in `tests/clients/python/test_encryption.py`

## How it showed

An independent tester named the key in a loader's first call, which cleared the namespace with `delete_by_filter`, or had an empty list of rows. That got a 200.
The rows that followed were stored under the bucket's default, so revoking the key would not have reached them.

## Cause

A write to a missing namespace created it only if it had rows or a schema. The key came later than that rule.

## Fix

A customer's key creates the namespace as a schema does. `sharding` does not, since it has no effect, and nor does `distance_metric`, whose lack the next write reports.
