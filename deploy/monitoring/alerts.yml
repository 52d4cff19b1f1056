# Prometheus's rules for one Trellis cluster, whose servers are scraped as the job `trellis`.
groups:
  - name: trellis
    rules:
      - alert: TrellisUnreachable
        # A server that only waits to join reports nothing of the cluster.
        expr: absent(trellis_cluster_servers_down{job="trellis"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No member of the cluster can be scraped.}
      - alert: TrellisPartitionUnavailable
        # A server that is cut off sees every partition as down, so all must agree.
        expr: min(trellis_cluster_partitions_unavailable) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions are down. Searches that need them are partial."}
      - alert: TrellisServerDown
        expr: up{job="trellis"} == 0 or trellis_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not serving. See `trellis status`."}
      - alert: TrellisDegraded
        expr: min(trellis_cluster_partitions_degraded + trellis_cluster_servers_down) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: A server or a replica is missing. The next failure may stop writes.}
      - alert: TrellisSearchesIncomplete
        expr: >-
          sum by (collection) (rate(trellis_collection_searches_total{outcome!="full"}[5m]))
          / sum by (collection) (rate(trellis_collection_searches_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the searches of {{ $labels.collection }} are partial or fail."}
      - alert: TrellisWritesNotSaved
        expr: >-
          sum by (collection) (rate(trellis_collection_writes_total{outcome!="saved"}[5m]))
          / sum by (collection) (rate(trellis_collection_writes_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the writes to {{ $labels.collection }} are refused or unknown."}
      # The limit is a bucket's bound. Between two bounds, a quantile is only a guess.
      - alert: TrellisSearchesSlow
        expr: histogram_quantile(0.99, sum by (collection, le) (rate(trellis_collection_search_seconds_bucket[5m]))) > 0.016
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of {{ $labels.collection }} is {{ $value | humanizeDuration }}. See `trellis slow-log`."}
      - alert: TrellisRecallLow
        expr: avg by (collection) (trellis_measured_recall) < max by (collection) (trellis_target_recall) - min by (collection) (trellis_measured_recall_error)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The recall of {{ $labels.collection }} is {{ $value | humanize }}, which is under its target."}
      - alert: TrellisBusy
        expr: avg_over_time(trellis_load[5m]) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is nearly saturated. Add servers."}
      - alert: TrellisLinkingBehind
        expr: max by (collection) (trellis_partition_linking_backlog) > 1000
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Vectors arrive in {{ $labels.collection }} faster than they get their edges."}
      - alert: TrellisDiskFilling
        # By the last six hours' trend, it will be full within a day.
        expr: predict_linear(trellis_disk_free_bytes[6h], 86400) < trellis_disk_reserved_bytes and trellis_disk_free_bytes offset 1h
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a day. Grow it, or add servers."}
      - alert: TrellisDiskNearlyFull
        expr: trellis_disk_free_bytes < 2 * trellis_disk_reserved_bytes
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left. Grow it, or add servers."}
      - alert: TrellisBackupOld
        # For daily backups. A collection that has never had one raises nothing.
        expr: time() - max by (collection) (trellis_last_backup_timestamp_seconds) > 36 * 3600
        labels: {severity: warning}
        annotations: {summary: "The last backup of {{ $labels.collection }} began {{ $value | humanizeDuration }} ago."}
      - alert: TrellisCertificateExpires
        expr: trellis_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
      - alert: TrellisRefusesConnections
        expr: rate(trellis_refused_connections_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses connections, for a certificate, a version or a limit."}
