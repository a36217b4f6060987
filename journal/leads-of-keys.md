# Leads about keys, tenants and the audit log

Independent testers of `f7ab0146` left these without a script, or the documents admitted them. *Read* means that the code was read, and nothing was run.

| Lead | What came of it |
|---|---|
| An expired key, or a read key, opens a prefix to its tenant's other keys | [Fixed](bugs/revoked_key_leaves_prefix_open.md) |
| A store's reply puts a session token into the log | [Fixed](bugs/store_echoes_token_into_log.md) |
| One damaged object stops a whole report of the audit log or the usage | [Fixed](bugs/damaged_record_hides_the_rest.md) |
| A crash loses the record of a deletion | [Fixed](bugs/kill_loses_record_of_deletion.md). It still loses up to a minute of usage, as the manual says |
| A copy that a poll starts again has no record | [No poll starts one](bugs/poll_restarts_failed_copy.md) |
| A background copy goes on after its key is revoked | Read: it does. It was allowed and had its snapshot before its call returned, and its source may be gone, so it counts as having taken effect then |
| A query across namespaces whose client hangs up is logged without its namespaces | Not followed: it returns no row |
| A `--no-delete` key can overwrite every row | As the manual says. A retention undoes that |
| Another local user can stall `freshet dev`, or take a stopped process's port | Still so, as the manual says. The first reaches no row, and programs that follow the manual set faults with no secret. Only TLS prevents the second |
| Customers' keys have met no real key service | Still so. The simulation and the checks of records now revoke keys |
| Purges that are late or blind | See [the leads about undoing](leads-of-undo-and-backups.md) |
