rule_files: [../../../../docs/alerts.yml]
tests:
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="readgate", instance="a"}', values: 1 0+0x5}
      - {series: 'up{job="readgate", instance="b"}', values: 1 1 1 0+0x3}
    promql_expr_test:
      - {expr: &critical 'count by (alertname) (ALERTS{severity="critical", alertstate="firing"})', eval_time: 2m, exp_samples: []}
      - {expr: *critical, eval_time: 5m, exp_samples: [{labels: '{alertname="ReadgateAllNodesDown"}', value: 1}]}
  - name: every pod is gone
    promql_expr_test:
      - {expr: *critical, eval_time: 3m, exp_samples: [{labels: '{alertname="ReadgateNoTargets"}', value: 1}]}
  - name: a node needs a vouch
    interval: 1m
    input_series:
      - {series: 'readgate_awaits_command{job="readgate", instance="a", command="readgate cluster vouch 1"}', values: 1x3}
    promql_expr_test:
      - {expr: 'count by (command) (ALERTS{alertname="ReadgateAwaitsOperator", alertstate="firing"})', eval_time: 1m, exp_samples: [{labels: '{command="readgate cluster vouch 1"}', value: 1}]}
  - name: one cluster has no backup, one has a follower that stopped at a gap, and one is well though a replica lags
    interval: 1m
    input_series:
      - {series: 'readgate_build_info{job="none"}', values: 1x70}
      - {series: 'readgate_build_info{job="stopped"}', values: 1x70}
      - {series: 'readgate_backup_age_seconds{job="stopped", kind="continuous"}', values: 0+60x70}
      - {series: 'readgate_backup_gap_timestamp_seconds{job="stopped"}', values: 600x70}
      - {series: 'readgate_build_info{job="well"}', values: 1x70}
      - {series: 'readgate_backup_age_seconds{job="well", kind="continuous", instance="a"}', values: 1x70}
      - {series: 'readgate_backup_age_seconds{job="well", kind="continuous", instance="b"}', values: 0+60x70}
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertname=~"ReadgateBackup.*", alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{job="none", alertname="ReadgateBackupOld"}', value: 1}
          - {labels: '{job="stopped", alertname="ReadgateBackupBehind"}', value: 1}
          - {labels: '{job="stopped", alertname="ReadgateBackupGap"}', value: 1}
