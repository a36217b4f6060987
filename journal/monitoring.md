# Alerts that can fire

## The problem

An alert on a misspelt or absent metric is silent, and looks just like a healthy cluster.

## Options for checking them

| Option | Verdict |
|---|---|
| Search the source for each name | Says nothing of labels, or of whether the line is ever reached. |
| Scrape a healthy cluster | The counters that matter do not exist until something goes wrong. |
| Export everything at zero, and scrape | Passes even if the code that counts uses another name. |
| **Trouble a real cluster, and require each named series to rise above zero** | Chosen: `crates/freshet/tests/cluster/monitoring.rs`. It took 34 s on a busy machine. |

Only the 429 of an overloaded query is left unprovoked. `promtool` then checks the rules' logic on made-up series.

## What writing them found

- Counters appeared at their first event, already at 1, which `increase` does not see. The first damaged namespace would have
  raised nothing. Those of rare events now start at zero.
- Two metrics had a label `job`, which Prometheus renames, so grouping by it would have grouped by cluster.
- The count of members was set only when the roster changed, so a process that founded a cluster exported none. The test that
  starts the chart's containers found that.
- A cache folder that could not be opened gave one warning, and no metric.

Once, by hand, Prometheus 2.42 scraped a healthy `freshet dev` under light load. No alert was pending, and 23 of the dashboard's
26 queries had data; the other three count troubles that had not happened.
