# Prometheus alert rules. docs/operating/monitoring.md says what to do about each.
# Give each cluster one `job` label, with `freshet` in it.
groups:
  - name: freshet
    rules:
      - alert: FreshetProcessDown
        expr: up{job=~".*freshet.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: FreshetOftenUnready
        expr: avg_over_time(freshet_ready[5m]) < 0.8
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is often unable to prove that it is fresh."
      - alert: FreshetBucketUnreachable
        expr: avg_over_time(freshet_bucket_outage[2m]) > 0.5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the bucket, and refuses writes and uncached queries."
      - alert: FreshetRosterDistrusted
        expr: increase(freshet_roster_distrusted_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found the roster missing, replaced or rolled back."
      - alert: FreshetNodeUnfenced
        expr: max by (job) (freshet_unfenced_nodes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A lost node may still be running, so its namespaces take no writes. See `freshet status`."
      - alert: FreshetEvictionsRepeating
        expr: sum by (job) (increase(freshet_evictions_total[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Members keep being evicted."
      - alert: FreshetNamespaceDamaged
        expr: >-
          increase(freshet_damaged_namespaces_total[30m]) > 0
          or sum without (operation, status) (increase(freshet_requests_total{status="500"}[30m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} met a missing or corrupt object."
      - alert: FreshetSetAside
        expr: increase(freshet_set_aside_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} set aside a {{ $labels.what }} that keeps killing processes."
      - alert: FreshetRequestsFailing
        expr: >-
          sum by (job) (rate(freshet_requests_total{status="503"}[5m]))
          / sum by (job) (rate(freshet_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of requests get a 503."
      # This allows for cold queries, which wait for the bucket. If all are warm, 0.15 suits better.
      - alert: FreshetQueriesSlow
        expr: >-
          histogram_quantile(0.99,
          sum by (job, le) (rate(freshet_request_seconds_bucket{operation="query"}[5m]))) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Query p99 is over 500 ms."
      - alert: FreshetQueriesRefused
        expr: >-
          sum by (job) (rate(freshet_requests_total{operation="query",status="429"}[5m]))
          / sum by (job) (rate(freshet_requests_total{operation="query"}[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of queries get a 429."
      - alert: FreshetRecallLow
        expr: freshet_lowest_recall < 0.89
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "A namespace on {{ $labels.instance }} has a measured recall under 0.89."
      - alert: FreshetRecallUnderTarget
        expr: freshet_recall_margin < -0.01
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Some queries of a namespace on {{ $labels.instance }} miss its recall target."
      - alert: FreshetWritesRefused
        expr: rate(freshet_backlog_refusals_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing writes at the {{ $labels.limit }} backlog limit."
      - alert: FreshetNoIndexer
        expr: max by (job) (freshet_roster_members{role="indexer"}) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has no indexer."
      - alert: FreshetIndexingStalled
        expr: >-
          min_over_time(freshet_backlog_bytes[10m]) > 0
          and increase(freshet_publishes_total[10m]) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a backlog, and has published nothing for ten minutes."
      - alert: FreshetBucketFailing
        expr: sum without (kind) (rate(freshet_bucket_calls_failed_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps giving up on calls to the bucket."
      - alert: FreshetKeyFileUnsound
        expr: freshet_key_file_problems > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot apply all of its key file."
      - alert: FreshetCacheDiskFailing
        expr: >-
          increase(freshet_cache_disk_failures_total[30m]) > 0
          or freshet_cache_disk_failures_total{operation="open"} > 0
        labels: {severity: warning}
        annotations:
          summary: "The cache disk of {{ $labels.instance }} is full, failing or unusable."
      - alert: FreshetBackupLagging
        expr: >-
          freshet_backup_lag_seconds > 120
          or (last_over_time(freshet_backup_lag_seconds[1d]) unless freshet_backup_lag_seconds)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backups are minutes behind the cluster, or no longer follow it."
