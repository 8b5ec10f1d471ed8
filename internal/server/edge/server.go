// Package edge is the path that every request takes, whatever its protocol: connections, batches, identity and admission,
// the arrival of commits, and the delivery of reads. Follow one request in batch.serve, and in Exchange.route.
//
// It knows no protocol and no route. A front turns a request into a Read or an Intent, and renders the result; see front.go.
//
// It promises that a read is announced, and settled as delivered, only after its
// answer has been written to a client that was still there;
// that a usual answer costs one write, with its body never copied outside TLS; and
// that the memory held for requests is bounded.
package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"readgate/internal/base/cores"
	"readgate/internal/base/networks"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/socket"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/schedule"
)

// A TokenPolicy says whether a request needs a token.
type TokenPolicy uint8

// The token policies. Without a token, a request has every right.
const (
	TokensOffLoopback TokenPolicy = iota // required unless the listener is on loopback
	TokensRequired
	TokensOptional
)

func (p TokenPolicy) requiresToken(onLoopback bool) bool {
	return p == TokensRequired || p == TokensOffLoopback && !onLoopback
}

// The defaults for a Config.
const (
	DefaultTimeout        = timing.RequestTimeout
	DefaultDrain          = time.Second
	DefaultMaxConnections = 100_000
)

// Config is what a Server is made from. The first two fields are required.
type Config struct {
	Gateway api.Gateway
	// Match returns the route of a request from its head. It may not wait, and is also asked about requests that are pipelined.
	Match func(*http1.Header, *Target) Route

	// Timeout is how long the gateway has for a request that has arrived whole.
	Timeout time.Duration
	// Drain is how long Shutdown leaves idle connections open. To close one loses the
	// request that its client may be sending just then: it is better told with its next answer.
	Drain time.Duration
	// Naming, if set, returns the cluster's further ways to name a session, and whether those are known yet.
	Naming func() (cluster.Naming, bool)

	Tokens     TokenPolicy
	AdminToken string // honoured besides the issued tokens, even without a quorum
	TokensFile string // if set, keeps the hashes of the issued tokens for a start without a quorum
	// ReplacedTokens were once the AdminToken. They are not honoured, but open what was sealed under them.
	ReplacedTokens []string
	// AllowedHosts are the names, besides loopback's, by which a request
	// without a token may address a listener on loopback.
	// A request that uses the node as a proxy may ask for these, and for OwnHost.
	AllowedHosts []string
	OwnHost      string
	TLS          *tls.Config   // nil for plain HTTP
	Balancers    networks.List // see http1.Config

	// WithinRate, if set, counts a request of a token's holder, and says whether its quota allows it.
	WithinRate func(holder string) bool

	Culprits Culprits // may be nil

	MaxConnections int
	Admission      admission.Config

	Logger *slog.Logger
}

// A Server answers agents and operators on behalf of one node.
type Server struct {
	// Unfit may be set before Serve. It reports, without waiting, whether agents are better off on another node.
	Unfit func() bool

	cfg       Config
	http1     *http1.Server
	streams   context.Context // ends at Shutdown, for streams, which never finish by themselves
	tokens    *access.Store
	identity  *identity.Resolver
	observers []func(*Event)

	denials    denials
	adminLines sync.Map // of *adminLines, by holder

	clock     schedule.Clock
	admission *admission.Controller
	batches   sync.Pool
	workers   schedule.Workers
	woken     schedule.Lobby[*Exchange]
	guessed   schedule.Lobby[*Exchange]
	refused   schedule.Lobby[*Exchange]
	dismissed schedule.Lobby[*Exchange]
	resumed   resumed
	sleepers  sleepers
	ticker    schedule.Ticker
	arrivals  *arrival.Table
	spent     spentStreams

	// See kept.go. Notices whose token was in the last table are counted apart from the others.
	keptNotices, keptCopies keptHeads
	pendingNotices          pendingNotices

	// See witness.go.
	unwatched unwatched
	pipelines pipelines
	habits    habits
	inHand    noticesInHand
}

// New returns a server that is ready for Observe and then Serve.
func New(cfg Config) *Server {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Timeout, cfg.Drain = cmp.Or(cfg.Timeout, DefaultTimeout), cmp.Or(cfg.Drain, DefaultDrain)
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.Admission.Connections = min(cfg.MaxConnections, socket.Plentiful())
	s := &Server{
		cfg:       cfg,
		arrivals:  cfg.Gateway.Arrivals(),
		tokens:    access.NewStore(cfg.Gateway, cfg.AdminToken),
		clock:     schedule.Clock{Timeout: cfg.Timeout},
		admission: admission.New(cfg.Admission),
	}
	s.tokens.HadFirst(cfg.ReplacedTokens)
	s.tokens.KeepIn(cfg.TokensFile)
	s.batches.New = s.newBatch
	s.sleepers.server, s.resumed.server = s, s
	s.woken = schedule.Lobby[*Exchange]{Delay: gatherDelay, Open: s.serveLobby}
	s.guessed = schedule.Lobby[*Exchange]{Open: s.serveLobby}
	s.refused = schedule.Lobby[*Exchange]{Delay: admission.RefusalDelay, Open: s.serveLobby}
	s.dismissed = schedule.Lobby[*Exchange]{Delay: dismissalDelay, Open: s.serveLobby}
	s.ticker.Idle, s.ticker.Spare = cores.Idle, cores.Spare
	s.ticker.Agree = func(tick time.Duration) time.Duration { return cfg.Gateway.SetTick(tick) } // the leader may ask for a longer one
	s.http1 = http1.New(http1.Config{
		Own:            s.own,
		Pacing:         socket.Pacing{Pause: s.ticker.Tick, Ready: s.serveReady, Stalled: s.Stalled, DatedEarly: s.arrivals.NoteEarlyDate},
		Run:            func(f func()) { s.workers.Run(schedule.Func(f)) },
		Listening:      s.followTokens,
		TLS:            cfg.TLS,
		Balancers:      cfg.Balancers,
		NotTLS:         notTLS(),
		MaxConnections: cfg.MaxConnections,
		Drain:          cfg.Drain,
		Logger:         cfg.Logger,
	})
	s.streams = s.http1.Running()
	s.unwatched.current.Store(newCohort())
	s.arrivals.SetReader(s.testify)
	s.arrivals.Flagger.SetFiled(s.FiledThrough)
	s.arrivals.Flagger.SetInHand(s.inHandTags)
	s.identity = &identity.Resolver{Cluster: cfg.Gateway, Tokens: s.tokens, RequiresToken: cfg.Tokens.requiresToken, Naming: cfg.Naming, AnswersTo: s.cfg.IsNamed}
	s.denials.lines.Interval = denialGap
	return s
}

// Config returns the server's, with its defaults filled in. It may not be changed.
func (s *Server) Config() *Config { return &s.cfg }

// Admission returns what admits the node's requests.
func (s *Server) Admission() *admission.Controller { return s.admission }

// Tokens returns the node's copy of the table of tokens.
func (s *Server) Tokens() *access.Store { return s.tokens }

// Running returns a context that ends at Shutdown.
func (s *Server) Running() context.Context { return s.streams }

// Full reports whether the node has all the connections that it may have.
func (s *Server) Full() bool { return s.http1.Full() }

// FiledThrough returns a time before which all that reached this node from its clients has been dealt with: each key and
// notice is in the table of arrivals, and each answer's fate has been learnt. Input that the node cannot parse yet, such as half
// a head, holds that time back. It is zero where the node cannot tell. It does not wait.
func (s *Server) FiledThrough() time.Time { return s.http1.FiledThrough() }

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(ln net.Listener) error { return s.http1.Serve(ln) }

// followTokens keeps the table of tokens up to date for a listener.
func (s *Server) followTokens(onLoopback bool) {
	if s.cfg.Tokens.requiresToken(onLoopback) {
		s.http1.Go(func() { s.tokens.Follow(s.streams) })
	} else {
		s.http1.Go(func() { s.tokens.FollowOnceUsed(s.streams) })
	}
}

// Shutdown stops accepting, ends each connection with its next answer, and closes
// those that stay idle. If ctx ends first, it cuts the requests in flight.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.workers.Close()
	return s.http1.Shutdown(ctx)
}
