# Prometheus alerting rules for hypermesh relays. They assume that the scrape job is named "hypermesh".
# "hypermesh status" has the details of each problem, and docs/guides/recovery.md the remedy for each code.
groups:
  - name: hypermesh
    rules:
      - alert: HypermeshDown
        expr: up{job="hypermesh"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: HypermeshRestarting
        expr: changes(process_start_time_seconds{job="hypermesh"}[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly."

      # Messages fail after 265 s, so this must fire before then.
      - alert: HypermeshNotReady
        expr: hypermesh_ready == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not serve its accounts."

      # A group's machine stays ready while any shard is served.
      - alert: HypermeshGroupShardDown
        expr: hypermesh_problem{code="not_ready"} > 0 and ignoring(code) hypermesh_ready == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The group of {{ $labels.instance }} does not serve all of its shards."

      - alert: HypermeshCriticalProblem
        expr: hypermesh_problem{code=~"certificate_expired|epoch_behind|epoch_conflict|epoch_retired|replication_unhealthy"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.code }}."

      # Only the affected machine has these codes. The group then survives one failure less.
      - alert: HypermeshGroupDiskFailing
        expr: hypermesh_problem{code=~"group_disk_full|group_disk_stalled"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.code }}."

      # It excludes codes, so that those of later versions are covered.
      - alert: HypermeshProblem
        expr: hypermesh_problem{code!~"certificate_expired|epoch_behind|epoch_conflict|epoch_retired|replication_unhealthy|group_disk_full|group_disk_stalled|not_ready|rebalance_running"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.code }}."

      # Commits wait only for the primary replica, so a lagging secondary delays a failover.
      - alert: HypermeshReplicaLagging
        expr: hypermesh_replica_lag_bytes > 16 * 1024 * 1024
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.role }} replica of {{ $labels.instance }} stays over 16 MiB behind."

      # Set the threshold to a few of the publishers' intervals.
      - alert: HypermeshEpochOld
        expr: hypermesh_epoch_age_seconds > 2 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had no new epoch for two days."

      - alert: HypermeshStorageFilling
        expr: hypermesh_shard_stored_bytes / (hypermesh_shard_storage_limit_bytes > 0) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.instance }} uses over 80% of its storage."

      - alert: HypermeshConnectionsFilling
        expr: hypermesh_api_connections / hypermesh_api_connection_limit > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} use over 80% of its connections."

      - alert: HypermeshMemoryFilling
        expr: (go_memstats_sys_bytes - go_memstats_heap_released_bytes) / hypermesh_memory_limit_bytes > 0.7
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 70% of its memory limit."

      - alert: HypermeshShardSaturated
        expr: rate(hypermesh_shard_busy_seconds_total[5m]) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.instance }} is busy over 80% of the time."

      # Some failures are normal, because recipients' relays are switched off.
      - alert: HypermeshMessagesFailing
        expr: |
          increase(hypermesh_delivery_messages_failed_total[15m]) > 10
          and increase(hypermesh_delivery_messages_failed_total[15m]) > 0.25 * increase(hypermesh_delivery_messages_saved_total[15m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over a quarter of the messages of {{ $labels.instance }} fail."

      - alert: HypermeshLogUnreadable
        expr: increase(hypermesh_delivery_log_read_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read parts of its log. Check its disk."
