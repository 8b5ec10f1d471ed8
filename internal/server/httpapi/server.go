// Package httpapi assembles a node's HTTP server: package edge, which takes every request through the same steps, and
// the front of each protocol. It owns the table of routes and the mounts, which say whose a request is.
package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"time"

	"readgate/internal/base/networks"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/node"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
	"readgate/internal/server/restapi"
	"readgate/internal/server/s3api"
)

// Config is what a Server is made from. The first four fields are required.
type Config struct {
	Gateway api.Gateway

	// These are as in an adminapi.Config.
	Check  func(node.Effect) node.Reasons
	Status func() any
	Remove func(context.Context, cluster.NodeID) error
	Spared func() bool

	ShardMounts []ShardMount
	ToolExit    time.Duration // as in an s3api.Endpoint

	// These are as in an edge.Config.
	Timeout, Drain time.Duration
	Naming         func() (cluster.Naming, bool)
	Tokens         edge.TokenPolicy
	AdminToken     string
	TokensFile     string
	ReplacedTokens []string
	AllowedHosts   []string
	OwnHost        string
	TLS            *tls.Config
	Balancers      networks.List
	WithinRate     func(holder string) bool
	Culprits       edge.Culprits
	MaxConnections int
	Admission      admission.Config
	Logger         *slog.Logger
}

// A Server answers agents and operators on behalf of one node.
type Server struct {
	*edge.Server
	Admin *adminapi.Router

	s3     s3api.Endpoint
	mounts mounts
	routes routes
}

// New returns a server that is ready for Observe, for mounting routes on Admin, and then for Serve.
func New(cfg Config) *Server {
	s := &Server{mounts: cfg.ShardMounts}
	s.Server = edge.New(edge.Config{
		Gateway: cfg.Gateway, Match: s.match, Timeout: cfg.Timeout, Drain: cfg.Drain, Naming: cfg.Naming,
		Tokens: cfg.Tokens, AdminToken: cfg.AdminToken, TokensFile: cfg.TokensFile, ReplacedTokens: cfg.ReplacedTokens,
		AllowedHosts: slices.Concat(cfg.AllowedHosts, s.mounts.hosts()), OwnHost: cfg.OwnHost, TLS: cfg.TLS, Balancers: cfg.Balancers,
		WithinRate: cfg.WithinRate, Culprits: cfg.Culprits, MaxConnections: cfg.MaxConnections, Admission: cfg.Admission, Logger: cfg.Logger,
	})
	s.Admin = adminapi.New(s.Server, adminapi.Config{Check: cfg.Check, Status: cfg.Status, Remove: cfg.Remove, Spared: cfg.Spared})
	s.s3 = s3api.Endpoint{Server: s.Server, Mounts: s.mounts, ToolExit: cfg.ToolExit}
	s.routes = routesOf(s.Admin)
	return s
}

// match implements edge.Config.Match.
func (s *Server) match(h *http1.Header, t *edge.Target) edge.Route {
	if route, signed := s.s3.Match(h, t); signed {
		return route
	}
	if p := s.mounts.follow(h, t); p != nil {
		return edge.Route{Problem: p}
	}
	route, found := s.routes.find(h, t.Path)
	switch {
	case t.Mounted:
		route.Front = restapi.AtMount{}
	case found:
	case h.IsConnect():
		route = edge.Route{Kind: edge.KindOther, Serve: edge.OpenTunnel}
	default:
		route = edge.Route{Kind: edge.KindAdmin, Serve: s.Admin.ServeMounted}
	}
	t.ShowsHealth = route.Kind == edge.KindAdmin && adminapi.ShowsHealth(t.Path)
	return route
}
