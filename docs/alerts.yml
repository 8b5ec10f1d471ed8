# Example alerts for Prometheus. They expect one job for each cluster; the first three
# also expect that job's name to start with "readgate". See operating.md.
groups:
  - name: readgate
    rules:
      - alert: ReadgateNodeDown
        expr: up{job=~"readgate.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          action: Start it again, even with an empty directory, or remove it from the cluster.

      - alert: ReadgateAllNodesDown
        expr: max by (job) (up{job=~"readgate.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node can be scraped, so none of the alerts below can fire.
          action: Start the nodes, or mend the network between them and Prometheus.

      - alert: ReadgateNoTargets
        expr: absent(up{job=~"readgate.*"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no node to scrape, as when every pod is gone.
          action: Start the nodes, or mend the job's service discovery.

      - alert: ReadgateNoLeader
        expr: max by (job) (readgate_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node orders commits, so every read and commit is refused.
          action: Run readgate cluster status, and start the nodes that it says are waited for.

      - alert: ReadgateAwaitsOperator
        expr: readgate_awaits_command == 1 unless on (job) readgate_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot safely go on by itself, and the cluster has no leader."
          action: "Run readgate cluster status on that node, and start any node that it waits for. Failing that, check what it says to, and run: {{ $labels.command }}"

      - alert: ReadgateNodeCutOff
        expr: readgate_has_leader == 0 and on (job) readgate_is_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but does not hear the leader."
          action: Check the network between the nodes.

      - alert: ReadgateNodeUnwell
        expr: readgate_unwell{reason=~"disk_stalled|no_progress|log_full|no_tokens|partitions_down|out_of_room|partitions_lost|tombstones_lost|bundle_out_of_reach"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.reason }}."
          action: Take no other node down. Run readgate cluster status, which says more.

      - alert: ReadgateNodeSlow
        expr: avg_over_time(readgate_unwell{reason="slow"}[2m]) > 0.25
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other nodes."
          action: Look for a CPU limit, a busy or swapping host, or lost packets. Drain it until that is mended.

      - alert: ReadgateLeaderUnsteady
        expr: max by (job) (changes(readgate_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing.
          action: Look for a slow disk, a lossy network or a node that is short of CPU.

      - alert: ReadgatePartitionsWithoutMajority
        expr: max by (job) (readgate_partitions{state="no_majority"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions cannot store bodies."
          action: Bring back the nodes that are down.

      - alert: ReadgatePartitionsDegraded
        expr: max by (job) (readgate_partitions{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions lack a replica."
          action: Bring back the node that is down, or add one.

      - alert: ReadgateBodiesMissing
        expr: readgate_missing_bodies > 0 and readgate_missing_bodies >= readgate_missing_bodies offset 10m
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} bodies and is not catching up."
          action: Take no other node down. Check this one's log and disk.

      - alert: ReadgateTombstonesMissing
        expr: readgate_tombstone_holes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost some tombstones, and has not fetched them again."
          action: Take no other node down. Check this one's log and disk.

      - alert: ReadgateDiskFilling
        expr: readgate_disk_free_bytes / readgate_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          action: Add disk or nodes, purge the trash, or lower the budgets for history, sessions and the log.

      - alert: ReadgateRequestsFailing
        expr: |
          sum by (job) (rate(readgate_requests_total{kind!~"public|admin", code=~"unavailable|overloaded"}[5m]))
            / sum by (job) (rate(readgate_requests_total{kind!~"public|admin"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of agents' requests get 429 or 503."
          action: If every node is up, the cluster is overloaded.

      # Reads of a hot shard are held on purpose, so queues silence this one.
      - alert: ReadgateReadsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(readgate_request_duration_seconds_bucket{kind="read"}[5m]))) > 0.025
            unless on (job) max_over_time(readgate_hot_shard_waiters[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of reads is {{ $value | humanizeDuration }}."
          action: Check the nodes' CPU, and how long their disks take to sync.

      - alert: ReadgateCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(readgate_request_duration_seconds_bucket{kind="commit"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of commits is {{ $value | humanizeDuration }}."
          action: Check the nodes' CPU, how long their disks take to sync, and the dashboard's hot shards.

      - alert: ReadgateSessionsBlocked
        expr: sum by (job) (readgate_blocked_sessions) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Reads from before their last accepted commit keep blocking some sessions. The dashboard names them.
          action: >-
            Give each task a session name of its own; or, if the agents start from scratch
            after each accepted commit, declare --read-scope commit.

      - alert: ReadgateSessionsStuck
        expr: sum by (job, reason) (readgate_troubled_sessions{reason=~"blind_retry|replayed_key|unread_target|refused"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some sessions keep failing ({{ $labels.reason }})."
          action: The dashboard names them, each with its remedy.

      - alert: ReadgateSessionNameShared
        expr: sum by (job) (readgate_troubled_sessions{reason="shared_name"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Several agents seem to use one session name, so they can overwrite each other. The dashboard has the name.
          action: Give each agent a session name of its own.

      - alert: ReadgateSessionsNearReadLimit
        expr: sum by (job) (readgate_troubled_sessions{reason="near_read_limit"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Some sessions have used most of their limit on distinct reads. The dashboard names them.
          action: Let their tasks end before they get 410, and use a name per task.

      - alert: ReadgateCertificateExpiring
        expr: readgate_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired, or will within a week."
          action: Replace the files of --tls-cert and --tls-key. The node loads them without a restart.

      - alert: ReadgateBackupBehind
        expr: min by (job) (readgate_backup_age_seconds{kind="continuous"}) > 120
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup lacks the last {{ $value | humanizeDuration }}."
          action: Start readgate backup --follow again, or mend what its log names.

      - alert: ReadgateDownNodeCostsCommits
        expr: sum by (job) (rate(readgate_unwitnessed_rejections_total[5m])) > 0.01 * sum by (job) (rate(readgate_roll_calls_total[5m]))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of commits are rejected only because a node is away.
          action: Run readgate cluster status. Start the node that is down, or remove it.

      - alert: ReadgateMarkBehind
        expr: readgate_mark_lag_seconds > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Commits at all nodes have to ask this one about retries, which slows them. Their verdicts are the same.
          action: Look for a client that leaves requests unfinished.

      - alert: ReadgateBackupGap
        expr: time() - max by (job) (readgate_backup_gap_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          summary: The continuous backup has a gap, so some moments cannot be restored.
          action: The follower takes a new base by itself. Its log has the cause, and readgate restore --verify shows which moments are left.

      - alert: ReadgateBackupOld
        expr: count by (job) (readgate_build_info) unless min by (job) (readgate_backup_age_seconds) < 25 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The cluster has no backup from the last day.
          action: Run readgate backup FILE every day, or keep readgate backup --follow running.

      - alert: ReadgateSessionsPruned
        expr: sum by (job) (increase(readgate_requests_total{code="session_pruned"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Sessions whose reads are no longer known in full are trying to commit.
          action: Restart those agents with empty memory. If this recurs, raise --session-budget or use a name per task.
