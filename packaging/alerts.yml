# Example rules for Prometheus. They expect one scrape job per cluster, named spantree...
groups:
  - name: spantree
    rules:
      - alert: SpantreeNoLeader
        expr: max by (job) (spantree_cluster_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node reaches a log leader, so writes are refused."}
      - alert: SpantreeUnavailable
        expr: max by (job) (spantree_cluster_available) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The forest or a slot has no serving replica, the disks of a log majority are stalled, or a restore is incomplete."}
      - alert: SpantreeEpochsStalled
        # During a bulk import the version keeps rising without an epoch.
        expr: >-
          max by (job) (spantree_cluster_pending_updates) > 0
          and max by (job) (changes(spantree_cluster_epoch[2m])) == 0
          and max by (job) (changes(spantree_cluster_version[2m])) == 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Stored updates do not become visible."}
      - alert: SpantreeLagHigh
        expr: >-
          sum by (job) (rate(spantree_update_lag_seconds_bucket{le=~"2(.0)?"}[5m]))
          / sum by (job) (rate(spantree_update_lag_seconds_count[5m])) < 0.999
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 0.1% of the updates wait over 2 s for their epoch."}
      - alert: SpantreeRequestsFailing
        expr: >-
          sum by (job) (rate(spantree_http_responses_total{status=~"429|5.."}[5m]))
          / sum by (job) (rate(spantree_http_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of the requests are refused or fail."}
      - alert: SpantreeDegraded
        expr: max by (job) (spantree_cluster_healthy) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A replica is missing, a file is damaged or writes are refused; `spantree status` lists the cause."}
      - alert: SpantreeNodeDown
        expr: up{job=~"spantree.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A node does not answer scrapes."}
      - alert: SpantreeMemoryHigh
        expr: >-
          spantree_node_resident_bytes / spantree_node_memory_limit_bytes > 0.8
          or spantree_forest_free_memory_bytes / spantree_node_memory_limit_bytes < 0.1
          or spantree_shard_free_memory_bytes / spantree_node_memory_limit_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node uses or reserves over 80% of its memory; at 90% puts are refused."}
      - alert: SpantreeDiskLow
        expr: >-
          spantree_node_free_disk_bytes < 2^30
          or spantree_node_free_disk_bytes - spantree_node_reserved_disk_bytes < 768 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node has less than 1 GiB of free disk space, or less than 768 MiB besides its reserve."}
      - alert: SpantreeCheckpointsFailing
        expr: spantree_forest_has_storage_failure == 1 or spantree_shard_has_storage_failure == 1
        labels: {severity: warning}
        annotations: {summary: "A node cannot store a checkpoint, so the log is not truncated."}
      - alert: SpantreeNodeStateNotStored
        expr: spantree_node_has_storage_failure == 1
        labels: {severity: warning}
        annotations: {summary: "A node cannot store its map or its history; check its disk."}
      - alert: SpantreeLogCorrupt
        expr: spantree_log_has_corrupt_file == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A node has not repaired a corrupt file of its log; do not restart it."}
      - alert: SpantreeCertificateExpiring
        expr: spantree_node_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A node's certificate or its issuer expires within 30 days; peers then refuse it."}
