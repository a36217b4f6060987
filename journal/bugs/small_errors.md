# Thirteen small errors in the tools, the settings and their documents

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `settings_that_could_only_be_mistakes_are_refused` and `a_node_warns_of_an_unknown_variable_and_of_peers_that_differ_in_tls` in `crates/freshet/tests/cluster/settings.rs`, `what_is_declared_is_imported_as_declared` and `an_export_fails_if_an_attribute_gets_a_new_type_and_its_file_is_then_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

They were met by following the documents on real processes, and had no script.

## Cause

Each was a missing check, or a missing sentence.

## Fix

| What went wrong | Now |
|---|---|
| An export that failed half-way imported with success | Its last line fails the import, and the example has `set -o pipefail` |
| A `bytes` column of a CSV file was refused, and an array is JSON only if declared | `bytes` are read; docs/tools.md says the rest |
| A `$schema` line in `--attributes` counted as a row | It is a schema |
| NaN in a Parquet list fails the import | It still does, since an array holds no nulls. The message and docs/tools.md say so |
| Parquet's only list of floats could not be declared `[]float` | It can |
| Unknown `FRESHET_` variables, and a node without TLS in a cluster with it, passed in silence | Each gets a warning. Neither is refused: Kubernetes sets such variables, and a cluster turns TLS on one process at a time |
| `--log warning` turned all logging off | It is refused |
| `--max-connections 0` and `--max-open-namespaces 0` served nothing | They are refused |
| A password in `AWS_ENDPOINT_URL` was logged | Such an endpoint is refused, without being quoted |
| The last node's requests in hand get a 503 when it stops | They still do, since no node is left to own their namespaces. docs/operating/deploying.md says so |
| `--lease 1` meant a millisecond, and `FreshetQueriesSlow` would fire under the new default | Both were mended with the default lease |
| `doctor` tried no large conditional PUT | It was mended with the bucket's client |

## Cost

A bare word in `--log` must be a level or one of our crates. Give any other module its level, as in `hyper=trace`.

## Attempts to break it

A password in `AWS_PROXY_URL`, `HTTP_PROXY` or `ALL_PROXY` showed in no log at `trace`, in 14 starts with proxies that were malformed, unreachable or no proxies at all.
