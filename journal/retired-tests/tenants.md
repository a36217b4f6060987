# Tests that changed when a tenant became an id

[The design](../tenant-ids.md) deletes the counting of handovers, and new claims.

| Test | What became of it | Why |
|---|---|---|
| All 24 of `crates/server/src/keys/tests/handovers.rs` | Retired | They tested the order in which a node saw key files. The three bugs that were open there keep their tests' names in `tenants.rs`, and pass. `earlier_customers.rs` has the same cases for notes that exist already. `a_renamed_reader_keeps_no_further_key_from_a_prefix_whose_tenant_is_there` is now the `auditor` of `renaming_a_reader_closes_nothing_to_new_tenants` |
| `a_prefix_within_or_around_another_tenants_is_refused_unless_it_is_meant` | Retired | A new name has names of its own, so there is nothing to refuse. `an_earlier_customers_new_key_reaches_no_more_than_its_others` has the refusal that remains |
| Each test that calls `Tenants::mint` with a prefix | Its key is made with `--shared` | They create namespaces with the admin key, under plain names. No assertion changed. `tenant_ids.rs` has the calls of a tenant with an id |
| `a_key_to_every_namespace_is_made_only_when_asked_for` | Its keys with no scope have `--shared` | With no flag, a key now reaches its own tenant only |
| `a_key_file_with_nested_prefixes_keeps_the_tenants_apart`, `a_departed_tenants_prefix_stays_closed_after_a_restore_into_a_new_bucket`, `erasing_a_tenant_spares_another_whose_prefix_lies_within_its_own`, `an_erasure_spares_what_two_tenants_share_and_fails_until_that_is_erased_too` | Their entries and notes are planted as an earlier release made them | Nothing makes those now. No assertion changed |
| `a_deleted_entrys_prefix_passes_to_another_tenant_only_on_purpose_even_after_a_restart` | The same. It no longer has the departed tenant's key, nor the 403 from before the restart | The note is planted under running nodes. `a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all` deletes an entry with no restart |
| The unit tests of the longest name in `layout.rs`, `floor.rs` and `part.rs` | They have a tenant's full name | It is longer |
