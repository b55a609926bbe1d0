# Run with "promtool test rules packaging/alerts_test.yml". In each test, the instance "good" comes close to the condition, and must not alert.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="hypermesh", instance="bad"}', values: 1 0x60}
      - {series: 'up{job="hypermesh", instance="good"}', values: 1 0 1x60}
    alert_rule_test:
      - {alertname: HypermeshDown, eval_time: 2m}
      - alertname: HypermeshDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: critical}
            exp_annotations: {summary: "bad does not answer scrapes."}

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="hypermesh", instance="bad"}', values: 1+60x60}
      - {series: 'process_start_time_seconds{job="hypermesh", instance="good"}', values: 1 60x60}
    alert_rule_test:
      - {alertname: HypermeshRestarting, eval_time: 2m}
      - alertname: HypermeshRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning}
            exp_annotations: {summary: "bad restarts repeatedly."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_ready{job="hypermesh", instance="bad"}', values: 0x60}
      - {series: 'hypermesh_ready{job="hypermesh", instance="good"}', values: 0 0 1x60}
    alert_rule_test:
      - {alertname: HypermeshNotReady, eval_time: 2m}
      - alertname: HypermeshNotReady
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: critical}
            exp_annotations: {summary: "bad does not serve its accounts."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_problem{job="hypermesh", instance="bad", code="not_ready"}', values: 1x60}
      - {series: 'hypermesh_ready{job="hypermesh", instance="bad"}', values: 1x60}
      - {series: 'hypermesh_problem{job="hypermesh", instance="good", code="not_ready"}', values: 1 1 stale}
      - {series: 'hypermesh_ready{job="hypermesh", instance="good"}', values: 1x60}
    alert_rule_test:
      - {alertname: HypermeshGroupShardDown, eval_time: 2m}
      - alertname: HypermeshGroupShardDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: critical, code: not_ready}
            exp_annotations: {summary: "The group of bad does not serve all of its shards."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_problem{job="hypermesh", instance="bad", code="epoch_retired"}', values: 1x60}
      - {series: 'hypermesh_problem{job="hypermesh", instance="good", code="epoch_retired"}', values: 1 1 stale}
      - {series: 'hypermesh_problem{job="hypermesh", instance="bad", code="clock_offset"}', values: 1x60}
      - {series: 'hypermesh_problem{job="hypermesh", instance="good", code="clock_offset"}', values: 1x60}
    alert_rule_test:
      - {alertname: HypermeshCriticalProblem, eval_time: 4m}
      - alertname: HypermeshCriticalProblem
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: critical, code: epoch_retired}
            exp_annotations: {summary: "bad has the problem epoch_retired."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_problem{job="hypermesh", instance="bad", code="added_later"}', values: 1x60}
      - {series: 'hypermesh_problem{job="hypermesh", instance="good", code="added_later"}', values: 1 1 stale}
      - {series: 'hypermesh_problem{job="hypermesh", instance="bad", code="rebalance_running"}', values: 1x60}
      - {series: 'hypermesh_problem{job="hypermesh", instance="good", code="rebalance_running"}', values: 1x60}
    alert_rule_test:
      - {alertname: HypermeshProblem, eval_time: 14m}
      - alertname: HypermeshProblem
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning, code: added_later}
            exp_annotations: {summary: "bad has the problem added_later."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_replica_lag_bytes{job="hypermesh", instance="bad", role="secondary"}', values: 20000000x60}
      - {series: 'hypermesh_replica_lag_bytes{job="hypermesh", instance="good", role="secondary"}', values: 20000000x10 4096x50}
    alert_rule_test:
      - {alertname: HypermeshReplicaLagging, eval_time: 29m}
      - alertname: HypermeshReplicaLagging
        eval_time: 31m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning, role: secondary}
            exp_annotations: {summary: "A secondary replica of bad stays over 16 MiB behind."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_epoch_age_seconds{job="hypermesh", instance="bad"}', values: 173000+60x60}
      - {series: 'hypermesh_epoch_age_seconds{job="hypermesh", instance="good"}', values: 86400+60x60}
    alert_rule_test:
      - {alertname: HypermeshEpochOld, eval_time: 14m}
      - alertname: HypermeshEpochOld
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning}
            exp_annotations: {summary: "bad has had no new epoch for two days."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_shard_stored_bytes{job="hypermesh", instance="bad", shard="0"}', values: 90x60}
      - {series: 'hypermesh_shard_stored_bytes{job="hypermesh", instance="good", shard="0"}', values: 90x60}
      - {series: 'hypermesh_shard_storage_limit_bytes{job="hypermesh", instance="bad", shard="0"}', values: 100x60}
      - {series: 'hypermesh_shard_storage_limit_bytes{job="hypermesh", instance="good", shard="0"}', values: 0x20 200x40}
    alert_rule_test:
      - {alertname: HypermeshStorageFilling, eval_time: 14m}
      - alertname: HypermeshStorageFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning, shard: "0"}
            exp_annotations: {summary: "Shard 0 of bad uses over 80% of its storage."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_api_connections{job="hypermesh", instance="bad"}', values: 85x60}
      - {series: 'hypermesh_api_connections{job="hypermesh", instance="good"}', values: 50x60}
      - {series: 'hypermesh_api_connection_limit{job="hypermesh", instance="bad"}', values: 100x60}
      - {series: 'hypermesh_api_connection_limit{job="hypermesh", instance="good"}', values: 100x60}
    alert_rule_test:
      - {alertname: HypermeshConnectionsFilling, eval_time: 14m}
      - alertname: HypermeshConnectionsFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning}
            exp_annotations: {summary: "Clients of bad use over 80% of its connections."}

  - interval: 1m
    input_series:
      - {series: 'go_memstats_sys_bytes{job="hypermesh", instance="bad"}', values: 90x60}
      - {series: 'go_memstats_sys_bytes{job="hypermesh", instance="good"}', values: 90x60}
      - {series: 'go_memstats_heap_released_bytes{job="hypermesh", instance="bad"}', values: 10x60}
      - {series: 'go_memstats_heap_released_bytes{job="hypermesh", instance="good"}', values: 60x60}
      - {series: 'hypermesh_memory_limit_bytes{job="hypermesh", instance="bad"}', values: 100x60}
      - {series: 'hypermesh_memory_limit_bytes{job="hypermesh", instance="good"}', values: 100x60}
    alert_rule_test:
      - {alertname: HypermeshMemoryFilling, eval_time: 14m}
      - alertname: HypermeshMemoryFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning}
            exp_annotations: {summary: "bad uses over 70% of its memory limit."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_shard_busy_seconds_total{job="hypermesh", instance="bad", shard="1"}', values: 0+55x60}
      - {series: 'hypermesh_shard_busy_seconds_total{job="hypermesh", instance="good", shard="1"}', values: 0+30x60}
    alert_rule_test:
      - {alertname: HypermeshShardSaturated, eval_time: 14m}
      - alertname: HypermeshShardSaturated
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning, shard: "1"}
            exp_annotations: {summary: "Shard 1 of bad is busy over 80% of the time."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_delivery_messages_failed_total{job="hypermesh", instance="bad"}', values: 0+50x60}
      - {series: 'hypermesh_delivery_messages_failed_total{job="hypermesh", instance="good"}', values: 0+10x60}
      - {series: 'hypermesh_delivery_messages_saved_total{job="hypermesh", instance="bad"}', values: 0+100x60}
      - {series: 'hypermesh_delivery_messages_saved_total{job="hypermesh", instance="good"}', values: 0+100x60}
    alert_rule_test:
      - {alertname: HypermeshMessagesFailing, eval_time: 14m}
      - alertname: HypermeshMessagesFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: warning}
            exp_annotations: {summary: "Over a quarter of the messages of bad fail."}

  - interval: 1m
    input_series:
      - {series: 'hypermesh_delivery_log_read_errors_total{job="hypermesh", instance="bad"}', values: 0 0 0 1x60}
      - {series: 'hypermesh_delivery_log_read_errors_total{job="hypermesh", instance="good"}', values: 0x60}
    alert_rule_test:
      - {alertname: HypermeshLogUnreadable, eval_time: 2m}
      - alertname: HypermeshLogUnreadable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: hypermesh, instance: bad, severity: critical}
            exp_annotations: {summary: "bad cannot read parts of its log. Check its disk."}
