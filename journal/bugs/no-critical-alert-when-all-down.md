# no-critical-alert-when-all-down

Status: fixed.

**Found by** a model that ran the example alerts through `promtool`.

**How it showed.** With every node down, only the warning `ReadgateNodeDown` fired.

**Cause.** Each critical alert rested on a node's own metrics, and those vanish with the node.

**Fix.** `ReadgateAllNodesDown` goes by Prometheus's own `up`. With service discovery that series vanishes too, which `ReadgateNoTargets` catches.

**Test.** `TestPrometheusAcceptsTheAlerts` in `internal/server/metrics` plays both outages, where `promtool` is installed.
