package edge

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
)

// The log has a line for each of an operator's requests but the routine ones, and for requests that lacked a token or a right.

// OperatorsRequest is the message of the first kind.
const OperatorsRequest = "an operator's request"

// An admin token works on the agents' routes too, where a whole fleet may be using it. So a node logs
// only so many of one holder's requests there in a second, and at once.
const adminLinesPerSecond, adminLinesAtOnce = 10, 100

type adminLines struct {
	limit    *rate.Limiter
	unlogged atomic.Int64
}

func isAudited(x *Exchange) bool {
	return x.Caller.Grant.Admin && x.Caller.Grant.Holder != "" && x.needsSession()
}

// auditAsAgent logs a request that an admin token makes of an agent's route, before it is served.
// Its path is given in two parts.
func (x *Exchange) auditAsAgent(route, name string) {
	if !isAudited(x) {
		return
	}
	grant := x.Caller.Grant
	found, ok := x.server.adminLines.Load(grant.Holder)
	if !ok {
		found, _ = x.server.adminLines.LoadOrStore(grant.Holder, &adminLines{limit: rate.NewLimiter(adminLinesPerSecond, adminLinesAtOnce)})
	}
	lines := found.(*adminLines)
	if !lines.limit.Allow() {
		lines.unlogged.Add(1)
		return
	}
	// What a URL has percent-encoded would get past the log's hiding of tokens.
	path, _ := url.PathUnescape(route + name)
	method := http.MethodGet
	if !x.Req.IsGet {
		method = string(x.Req.Header.Method())
	}
	x.server.cfg.Logger.Info(OperatorsRequest, "holder", grant.Holder, "from", x.conn.RemoteAddr().String(), "method", method,
		"path", path[:min(len(path), readgate.MaxNameBytes)], "session", x.Caller.Session, "others_unlogged", lines.unlogged.Swap(0))
}

// denialGap is the least time between two lines about 401s and 403s, which anybody can cause.
const denialGap = 100 * time.Millisecond

type denials struct {
	lines    rate.Sometimes
	unlogged atomic.Int64
}

// logDenial is called once a request has been answered.
func (x *Exchange) logDenial() {
	e, d := &x.Event, &x.server.denials
	if e.Status != http.StatusUnauthorized && e.Status != http.StatusForbidden {
		return
	}
	d.unlogged.Add(1)
	d.lines.Do(func() {
		var holder string
		if x.Caller.Grant != nil {
			holder = x.Caller.Grant.Holder
		}
		x.server.cfg.Logger.Info("a request was denied", "status", e.Status, "code", e.Code, "kind", e.Kind,
			"holder", holder, "shard", e.Shard, "from", x.conn.RemoteAddr().String(), "others_unlogged", d.unlogged.Swap(0)-1)
	})
}
