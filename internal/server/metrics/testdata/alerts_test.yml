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
