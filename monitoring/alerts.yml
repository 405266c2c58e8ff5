# Example alerts for a Prometheus job named "varve" that scrapes every node of one cluster.
groups:
  - name: varve
    rules:
      - alert: VarveNoQuorum
        expr: max(varve_meta_leader) == 0 or absent(varve_meta_leader)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No metadata replica leads, so writes are refused and queries are stale.
          action: GET /v1/status names the replicas that are missing. Start them.
          runbook: docs/operations/runbooks.md#no-quorum

      - alert: VarveNodeDown
        expr: up{job="varve"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Read the end of its log, and start it again.
          runbook: docs/operations/runbooks.md#a-node-is-down

      - alert: VarveNodeLost
        expr: sum(varve_nodes_lost) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A node has dropped out of the cluster without draining.
          action: GET /v1/status names it. Start it, or DELETE /v1/nodes/NAME if it is gone for good.
          runbook: docs/operations/runbooks.md#a-node-is-down

      - alert: VarveTimelineStale
        expr: varve_timeline_staleness_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not hear from the metadata leader."
          action: If there is a quorum, check the network between this node and the replicas.
          runbook: docs/operations/runbooks.md#answers-are-stale

      - alert: VarveQueriesSlow
        expr: histogram_quantile(0.99, sum by (le, table) (rate(varve_query_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The slowest 1% of queries take over 250 ms.
          action: EXPLAIN a slow query, and check the CPU of stores and routers.
          runbook: docs/operations/runbooks.md#queries-are-slow

      - alert: VarveQueriesFailing
        expr: >
          sum(rate(varve_query_failures_total{code=~"UNAVAILABLE|TIMEOUT|OVERLOADED|NO_QUORUM|DAMAGED|INTERNAL"}[5m]))
          / sum(rate(varve_query_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of queries fail through no fault of their own.
          action: Look at the code label, and at the stores' logs.
          runbook: docs/operations/runbooks.md#queries-fail

      - alert: VarveAnswersPartial
        expr: sum(rate(varve_query_marked_total{mark="partial"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Answers lack some unacknowledged rows.
          action: Look for a writer that is overloaded, or cut off from the stores.
          runbook: docs/operations/runbooks.md#answers-are-partial

      - alert: VarveStreamStuck
        expr: sum(varve_streams_stuck) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A stream cannot read its topic.
          action: The stream's status, in the console or the API, gives the cause.
          runbook: docs/operations/runbooks.md#a-stream-is-stuck

      - alert: VarveStreamLagging
        expr: sum by (table, stream) (varve_stream_lag_records) > 100000
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.table }}/{{ $labels.stream }} is {{ $value }} records behind."
          action: Check commit times. If they are normal, add writers and tasks.
          runbook: docs/operations/runbooks.md#a-stream-lags

      - alert: VarveRowsRejected
        expr: sum(varve_streams_rejecting) > 0
        labels: {severity: ticket}
        annotations:
          summary: Tables lack records that their streams have rejected.
          action: The status names the streams. Replay or discard their records.
          runbook: docs/operations/runbooks.md#records-are-rejected

      - alert: VarveRejectsFillingUp
        expr: max(varve_streams_rejected_fullness) > 0.5
        labels: {severity: page}
        annotations:
          summary: A stream has used over half of its room for rejected records, and stalls when that is full.
          action: Replay or discard them, and fix their cause.
          runbook: docs/operations/runbooks.md#records-are-rejected

      - alert: VarveCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(varve_stream_commit_seconds_bucket[5m]))) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Streams take over 2 s to commit.
          action: If varve_meta_commit_time_seconds is high too, check the replicas' disks. If not, check object storage.
          runbook: docs/operations/runbooks.md#commits-or-handoffs-are-slow

      - alert: VarveHandoffSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(varve_store_handoff_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is slow to load new segments, so queries wait for them."
          action: Check its disk, and object storage.
          runbook: docs/operations/runbooks.md#commits-or-handoffs-are-slow

      - alert: VarveJobFailed
        expr: sum(varve_jobs_failed_lately) > 0
        labels: {severity: ticket}
        annotations:
          summary: A job has failed or was cancelled, so its hours are not corrected.
          action: GET /v1/jobs gives its error. Fix the cause, and submit it again.
          runbook: docs/operations/runbooks.md#a-job-has-failed

      - alert: VarveJobWaiting
        expr: max(varve_jobs_longest_wait_seconds) > 1800
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A job has been queued for over half an hour.
          action: GET /v1/jobs says what it waits for, such as a lock, a stalled stream or a free worker.
          runbook: docs/operations/runbooks.md#a-job-waits

      - alert: VarveBackupOld
        expr: varve_meta_backup_age_seconds > 600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Metadata has not been backed up for 10 minutes.
          action: The leader's log gives the cause, which is usually object storage.
          runbook: docs/operations/runbooks.md#object-storage-is-failing

      - alert: VarveClockDoubted
        expr: varve_retention_clock_gap_seconds != 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The leader's clock has jumped, or the cluster was down, so retention is held back.
          action: Check the clock of this replica. If it is right, POST /v1/clock/accept.
          runbook: docs/operations/runbooks.md#retention-is-held-back
