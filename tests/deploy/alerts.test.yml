# For `promtool test rules`: a healthy cluster raises nothing, and each trouble raises its own alert.
rule_files: [../../deploy/helm/monitoring/alerts.yml]
tests:
  - name: a busy cluster in which one node was restarted
    interval: 1m
    input_series:
      - {series: 'up{job="freshet",instance="a"}', values: 1x30}
      - {series: 'freshet_ready{job="freshet",instance="a"}', values: 1x10 0 0 1x17}
      - {series: 'freshet_roster_members{job="freshet",instance="a",role="indexer"}', values: 1x30}
      - {series: 'freshet_backlog_bytes{job="freshet",instance="a"}', values: 9x30}
      - {series: 'freshet_publishes_total{job="freshet",instance="a"}', values: 0+60x30}
      - {series: 'freshet_evictions_total{job="freshet",instance="a"}', values: 0x10 1x19}
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="200"}', values: 0+1000x30}
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="429"}', values: 0+1x30}
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="503"}', values: 0+1x30}
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="500"}', values: 0x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="0.1"}', values: 0+1000x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="+Inf"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  - name: the indexer is gone
    interval: 1m
    input_series:
      - {series: 'up{job="freshet",instance="a"}', values: 0x30}
      - {series: 'freshet_roster_members{job="freshet",instance="a",role="indexer"}', values: 0x30}
      - {series: 'freshet_backlog_bytes{job="freshet",instance="a"}', values: 9x30}
      - {series: 'freshet_publishes_total{job="freshet",instance="a"}', values: 7x30}
      - {series: 'freshet_backlog_refusals_total{job="freshet",instance="a",limit="node"}', values: 0+5x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetProcessDown"}', value: 1}
          - {labels: '{alertname="FreshetNoIndexer"}', value: 1}
          - {labels: '{alertname="FreshetIndexingStalled"}', value: 1}
          - {labels: '{alertname="FreshetWritesRefused"}', value: 1}
  - name: the bucket is failing
    interval: 1m
    input_series:
      - {series: 'freshet_ready{job="freshet",instance="a"}', values: 0x30}
      - {series: 'freshet_bucket_outage{job="freshet",instance="a"}', values: 1x30}
      - {series: 'freshet_evictions_total{job="freshet",instance="a"}', values: 0+1x30}
      - {series: 'freshet_bucket_calls_failed_total{job="freshet",instance="a",kind="get"}', values: 0+300x30}
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="503"}', values: 0+10x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetOftenUnready"}', value: 1}
          - {labels: '{alertname="FreshetBucketUnreachable"}', value: 1}
          - {labels: '{alertname="FreshetEvictionsRepeating"}', value: 1}
          - {labels: '{alertname="FreshetBucketFailing"}', value: 1}
          - {labels: '{alertname="FreshetRequestsFailing"}', value: 1}
  - name: queries overload the cluster
    interval: 1m
    input_series:
      - {series: 'freshet_requests_total{job="freshet",instance="a",operation="query",status="429"}', values: 0+10x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="0.1"}', values: 0+90x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="1"}', values: 0+100x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetQueriesRefused"}', value: 1}
          - {labels: '{alertname="FreshetQueriesSlow"}', value: 1}
  - name: every query waits for one round trip to a slow bucket
    interval: 1m
    input_series:
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="0.1"}', values: 0+0x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="0.3"}', values: 0+100x30}
      - {series: 'freshet_request_seconds_bucket{job="freshet",instance="a",operation="query",le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  - name: recall stays low on one node, and recovers on another
    interval: 1m
    input_series:
      - {series: 'freshet_lowest_recall{job="freshet",instance="a"}', values: 0.85x30}
      - {series: 'freshet_lowest_recall{job="freshet",instance="b"}', values: 0.85x14 0.9x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetRecallLow"}', value: 1}
  - name: a recall target is missed on one node, and only within the error of the sample on another
    interval: 1m
    input_series:
      - {series: 'freshet_recall_margin{job="freshet",instance="a"}', values: -0.02x30}
      - {series: 'freshet_recall_margin{job="freshet",instance="b"}', values: -0.005x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetRecallUnderTarget"}', value: 1}
  - name: a node stays unfenced in one cluster, and is soon fenced in another
    interval: 30s
    input_series:
      - {series: 'freshet_unfenced_nodes{job="freshet",instance="a"}', values: 0x4 1x5}
      - {series: 'freshet_unfenced_nodes{job="freshet-2",instance="b"}', values: 0x9 1}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="FreshetNodeUnfenced",job="freshet"}', value: 1}
  - name: single events
    interval: 1m
    input_series:
      - {series: 'freshet_roster_distrusted_total{job="freshet",instance="a"}', values: 0x28 1 1}
      - {series: 'freshet_set_aside_total{job="freshet",instance="a",what="job"}', values: 0x20 1x9}
      - {series: 'freshet_damaged_namespaces_total{job="freshet",instance="a"}', values: 0x20 1x9}
      - {series: 'freshet_cache_disk_failures_total{job="freshet",instance="a",operation="open"}', values: 1x30}
      - {series: 'freshet_key_file_problems{job="freshet",instance="a"}', values: 0x25 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetRosterDistrusted"}', value: 1}
          - {labels: '{alertname="FreshetSetAside"}', value: 1}
          - {labels: '{alertname="FreshetNamespaceDamaged"}', value: 1}
          - {labels: '{alertname="FreshetCacheDiskFailing"}', value: 1}
          - {labels: '{alertname="FreshetKeyFileUnsound"}', value: 1}
  - name: of three backups, one keeps up, one falls behind and one has gone
    interval: 1m
    input_series:
      - {series: 'freshet_backup_lag_seconds{job="freshet-a",instance="backup"}', values: 30x30}
      - {series: 'freshet_backup_lag_seconds{job="freshet-b",instance="backup"}', values: 30+60x30}
      - {series: 'freshet_backup_lag_seconds{job="freshet-c",instance="backup"}', values: 30x10 stale}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshetBackupLagging",job="freshet-b"}', value: 1}
          - {labels: '{alertname="FreshetBackupLagging",job="freshet-c"}', value: 1}
