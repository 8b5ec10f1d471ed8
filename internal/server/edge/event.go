package edge

import (
	"time"

	"readgate"
	"readgate/internal/base/trail"
)

// A Kind is a class of requests. There are few, so it can label a metric.
type Kind string

// The kinds of request.
const (
	KindOther   Kind = "other" // refused before its route was known
	KindRead    Kind = "read"  // a GET or HEAD of a shard
	KindDiff    Kind = "diff"
	KindList    Kind = "list"
	KindChanges Kind = "changes"
	KindCommit  Kind = "commit"
	KindSession Kind = "session"
	KindReset   Kind = "reset"
	KindCalls   Kind = "mcp"    // a Post; each of its calls of a tool is then shown with the kind of the request that does the same
	KindPublic  Kind = "public" // health and the OpenAPI document, which need no token
	KindAdmin   Kind = "admin"
)

// An Event describes a request that has been answered. Its names are the client's text: see access.Redact.
type Event struct {
	ID       uint64 // in the answer's Request-Id
	Kind     Kind
	Status   int
	Code     readgate.Code // of a problem
	Began    time.Time
	Duration time.Duration // from the reading of the request's first byte to the answer's last
	InSocket time.Duration // for which that byte had lain unread, as while the node was stalled
	Session  string        // qualified by the token's holder
	// Resumes is set unless the connection has had an event with it set, and with the same session, in the last few seconds.
	Resumes bool
	Shard   string // that was read, or a commit's first
	// Outcome has a Verdict if the request was a commit that got one.
	Outcome readgate.Outcome
	// If that names a shard, Writes are the commit's, and Patience is its token's or 0. Writes may not be kept.
	Writes   []readgate.Write
	Patience time.Duration
	// The sizes of the two bodies.
	ReceivedBytes, SentBytes int
	// TraceParent is the request's header of that name.
	TraceParent string
	// Trail divides the Duration. Most of its times are the batch's, which reads the clock once for all its requests.
	Trail trail.Trail
}

// Observe has f called after every answer, on the request's goroutine. f must
// be quick, and may keep the event's fields but not the pointer. Call Observe
// before Serve.
func (s *Server) Observe(f func(*Event)) { s.observers = append(s.observers, f) }

const resumeEvery = 5 * time.Second

func (x *Exchange) observe() {
	if x.Caller.Outcome.Verdict > readgate.Accepted {
		x.pass.Rejected()
	}
	if len(x.Event.Shard) > readgate.MaxNameBytes { // in a body it can have megabytes
		x.Event.Shard = ""
	}
	if x.logDenial(); len(x.server.observers) == 0 {
		return
	}
	e := &x.Event
	e.Began, e.Duration = x.conn.Began(), x.conn.Took()
	e.Trail.EndAfter(trail.Write, e.Duration)
	e.Session, e.Outcome = x.Caller.Session, x.Caller.Outcome
	c := x.conn
	if e.Resumes = e.Session != "" && (e.Session != c.resumed || e.Began.Sub(c.resumedAt) > resumeEvery); e.Resumes {
		c.resumed, c.resumedAt = e.Session, e.Began
	}
	if e.Outcome.Stale != nil || e.Outcome.Shards != nil {
		e.Writes, e.Patience = x.Caller.Writes, x.Caller.Grant.PatienceOr(0)
	}
	e.ReceivedBytes += len(x.body.bytes())
	for _, f := range x.server.observers {
		f(e)
	}
}
