# An erasure guessed whose an inner prefix was, and took or left the wrong rows

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of tenants and keys
- **Test:** `an_erasure_spares_what_two_tenants_share_and_fails_until_that_is_erased_too` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

`erase --prefix acme-` and `backups erase` destroyed the tenant `acme-labs-` if it had ever had a key to `acme-`, or was made with `--allow-overlap` (erase_takes_overlapping_tenant). They left acme's own rows, with status 0, where a guest had once shared its narrower prefix (erase_spares_own_namespaces).

## Cause

[The earlier fix](erase_takes_inner_tenant.md) ignored prefixes that allow overlaps, and took every holder of the outer prefix for the tenant that was meant.

## Fix

A longer prefix is erased only if one tenant alone holds both. If its names may be either's, they are spared, and the command exits with 1 and names the prefix to give. That costs one more command for each shared prefix.

To go by who may write was considered. It would erase a tenant that has only a read key, and whose rows an admin loads.

## Attempts to break it

A tester had each tenant read the other's prefix once (erase_takes_mutual_reader), and gave the overlap to the outer one (erase_passes_over_outer_overlap). Both now count as doubtful.
