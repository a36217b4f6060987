# A namespace with no vector left lost its metric in a move

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester of earlier reports
- **Test:** `a_move_keeps_the_metric_of_a_dropped_vector` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

The last vector was dropped. After `export --to` and `import --all`, adding one got a 400 for lack of a metric.

## Cause

The metadata showed the metric only in a vector's declaration.

## Fix

The metadata has `distance_metric` where no vector shows it, and `export --to` lists it with the settings. `import --all`
adds a nullable vector with that metric, and drops it. An export to standard output carries no settings, so not this one
either.
