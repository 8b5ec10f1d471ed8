package main

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/server/dashboard"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/metrics"
	"readgate/internal/server/monitor"
)

// mountMonitoring has the server's requests watched until ctx ends, and serves
// the metrics and the dashboard.
func (o *nodeOptions) mountMonitoring(ctx context.Context, n *node.Node, traffic *transport.Traffic, server *httpapi.Server, logger *slog.Logger) {
	m := monitor.New(n, logger)
	go m.Run(ctx)
	server.Observe(m.Observe)
	server.Admin.MostAreTroubled, server.Admin.KeepsAgentsOff = m.MostAreTroubled, m.KeepsAgentsOff
	server.Unfit, server.Admin.Needed = m.Unfit, m.Needed
	steps := new(metrics.Steps)
	server.Observe(steps.Observe)
	server.Admin.Mount("GET /metrics", metrics.Handler(metrics.Config{
		Node: n, Monitor: m, Traffic: traffic, Admission: server.Admission(), Version: buildVersion(), FS: vfs.Default, Dir: string(o.dir),
		CertificateExpiry: o.certificateExpiry, Timings: metrics.Time(ctx, n), Steps: steps,
	}))
	dashboard.Mount(server.Admin, n)
}
