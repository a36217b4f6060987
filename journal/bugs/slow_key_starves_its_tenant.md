# A key with a low rate stopped its tenant's other keys

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_slow_key_does_not_use_up_its_tenants_faster_one` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys found it. A key of 2 requests a second queried 60 namespaces. Its tenant's key of 500 was
refused for 29 s.

## Cause

The keys shared one time up to which they had paid, and each paid at its own rate.

## Fix

Each rate of a tenant has its own time. A request counts as one against its own rate and the higher ones. Charging the
lower ones too was rejected, since a fast key would then starve a slow one.

## Cost

The slow key is no longer held back by the fast one's requests.
