package httpapi

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/mcpapi"
)

// A commit that gets no outcome is sent again with its key, and its plan is as old as its first copy.
// The gateway dates the retry by that, so it must hear of the copies that never reached it.
//
// Some wait, or are refused, before their session is known, which may take the cluster's settings and its tokens.
// Some are MCP posts whose keys have not come. Those are filed under what is known of them, until a copy
// comes that shows the rest. That may be another request, which is then rejected once.

const (
	// keepUnnamedFor is how long they wait for that copy.
	keepUnnamedFor = time.Hour
	// maxPostGrowth is by how many bytes a call's IDs may have grown, or shrunk, when it is made again.
	maxPostGrowth = 4
)

// A filing says how far the node has got with noting a request's keys.
type filing struct {
	untaken *sync.WaitGroup // counts the request until it has been taken up; see backlog.go
	filed   []string        // the keys of its calls, if they have been filed
	handled bool            // its keys are known, or it has been refused
}

// noteRefusal takes the problem with which a request ends.
func (x *exchange) noteRefusal(p *api.Problem) {
	switch {
	case !x.mayCommit():
	case retryable(p.Status):
		if x.noteFirstCopy() {
			x.skimPost(p)
		} else if x.event.Kind == KindMCP && x.req.Header != nil {
			x.refusePost(x.postSoFar(), p)
		}
	case x.req.Unread() && (p.Code == api.TooSlow || x.conn.HasLeft()): // its upload broke off
		if x.noteFirstCopy() {
			x.fileUnnamed(copyID{length: x.req.Length})
		}
	case p.Status != http.StatusUnauthorized:
		x.withdrawUnnamed()
		x.withdrawKeys()
	}
}

// withdrawKeys undoes the filing of a request that is not to be sent again as it is.
func (x *exchange) withdrawKeys() {
	withdraw := func(key string) {
		if key != "" && x.caller.Session != "" {
			x.server.cfg.Gateway.Withdrawn(x.caller.Session, key, x.caller.Arrived)
		}
	}
	withdraw(x.change.key)
	for _, key := range x.filing.filed {
		withdraw(key)
	}
}

// withdrawUnnamed is withdrawKeys for the key in a head that was filed before its session was known.
func (x *exchange) withdrawUnnamed() {
	if x.req.Header == nil || x.server.unnamed.Empty() {
		return
	}
	key, _ := x.idempotencyKey()
	id := copyID{sender: x.atPath(x.sender(x.namingSoFar())), key: xxh3.HashString(key)}
	if first, filed := x.server.unnamed.Get(id); filed && first.Equal(x.caller.Arrived) {
		x.server.unnamed.Delete(id)
	}
}

// noteWait files the key in the head of a request that is about to wait, on its way to the gateway.
func (x *exchange) noteWait() {
	if !x.filing.handled && x.req.Header != nil {
		if x.mayCommit() {
			x.fileKeys(nil)
		}
		x.noteUnseen()
		if x.needsSession() && !x.mayCommit() { // it has no more to show, and may go on to wait in several goroutines
			x.filing.handled = true
		}
	}
	x.filing.leaveBacklog()
}

func (x *exchange) mayCommit() bool { return x.event.Kind == KindCommit || x.event.Kind == KindMCP }

// noteFirstCopy files a request by the keys that have come, and reports whether it is an MCP post that is not whole.
func (x *exchange) noteFirstCopy() (partial bool) {
	post := x.postSoFar()
	x.fileKeys(mcpapi.Keys(post))
	return x.event.Kind == KindMCP && x.req.Unread() && (x.req.Length == http1.Chunked || len(post) < x.req.Length)
}

// skimPost files a refused post by the keys in the rest of it, and by its length too unless all of it comes.
func (x *exchange) skimPost(p *api.Problem) {
	if x.req.Header == nil || x.req.Length > readgate.MaxCommitBytes {
		return
	}
	var ends mcpapi.Ends
	whole := x.skimBody(func(post io.Reader) error {
		keys, err := mcpapi.ScanKeys(io.TeeReader(post, &ends))
		x.fileKeys(keys)
		return err
	})
	if whole {
		x.refusePost(ends.Post(), p)
	} else {
		x.fileUnnamed(copyID{length: x.req.Length})
	}
}

// postSoFar returns what has been read of an MCP post, or all of one that fits the parser's buffer.
func (x *exchange) postSoFar() (body []byte) {
	switch {
	case x.event.Kind != KindMCP:
	case x.body.bytes() != nil:
		body = x.body.bytes()
	default:
		body = x.req.Peek()
	}
	return body
}

// fileKeys files the request's own key and those of its calls, and reports whether it has any.
func (x *exchange) fileKeys(ofCalls []string) (keyed bool) {
	if x.req.Header != nil {
		x.change.key, _ = x.idempotencyKey() // a malformed one is refused when it comes again
	}
	if ofCalls != nil {
		x.filing.filed = ofCalls
	}
	for _, key := range append(ofCalls, x.change.key) {
		keyed = keyed || key != ""
		switch {
		case key == "":
		case x.caller.Session != "":
			x.server.cfg.Gateway.Refused(x.caller.Session, key, x.caller.Arrived)
		default:
			x.fileUnnamed(copyID{key: xxh3.HashString(key)})
		}
	}
	return keyed
}

// A copyID is the same for all copies of a request. It has the hash of a key, or else the length of an MCP post.
type copyID struct {
	sender, key uint64
	length      int
}

func (x *exchange) fileUnnamed(id copyID) {
	if x.req.Header == nil {
		return
	}
	id.sender = x.atPath(x.sender(x.namingSoFar()))
	x.server.unnamed.Update(id, func(first time.Time, _ bool) time.Time {
		if time.Since(first) < keepUnnamedFor && first.Before(x.caller.Arrived) {
			return first
		}
		return x.caller.Arrived
	})
}

// recallFirstCopy sees to it that the gateway has heard of the earlier copies of this request, and of its sender's kept notices.
func (x *exchange) recallFirstCopy(post []byte) *api.Problem {
	mayOvertake := x.server.backlog.cleared.Load() != nil || x.hiddenCopy() != nil
	notices := x.noticesAhead()
	keyed := (mayOvertake || notices != nil || x.conn.unseen != nil) && x.fileKeys(mcpapi.Keys(post))
	x.filing.handled = true
	x.noteUnseen()
	if keyed && mayOvertake {
		if p := x.awaitEarlierCopies(); p != nil {
			return p
		}
	}
	if notices != nil {
		if p := x.awaitNotices(notices, post); p != nil {
			return p
		}
	}
	if x.server.unnamed.Empty() {
		return nil
	}
	keys := mcpapi.Keys(post)
	x.filing.filed = keys // as they may be by spend
	for _, sender := range x.senders() {
		sender = x.atPath(sender)
		for _, key := range append(keys, x.change.key) {
			x.spend(copyID{sender: sender, key: xxh3.HashString(key)}, key)
		}
		for shorter := -maxPostGrowth; shorter <= maxPostGrowth && post != nil; shorter++ {
			x.spend(copyID{sender: sender, length: x.req.Length - shorter}, keys...)
		}
	}
	return nil
}

func (x *exchange) spend(id copyID, keys ...string) {
	first, filed := x.server.unnamed.Get(id)
	if !filed || len(keys) == 0 {
		return
	}
	for _, key := range keys {
		if time.Since(first) < keepUnnamedFor {
			x.server.cfg.Gateway.Refused(x.caller.Session, key, first)
		}
	}
	x.server.unnamed.Delete(id) // only now, so that another copy finds it in one place or the other
}

// senders are those under which a copy may have been filed. A node that had just started did not know the cluster's naming.
func (x *exchange) senders() [2]uint64 {
	return [...]uint64{x.sender(x.namingSoFar()), x.sender(cluster.Naming{})}
}

// namingSoFar returns the cluster's naming, or none if that is not known yet.
func (x *exchange) namingSoFar() cluster.Naming {
	if x.server.cfg.Naming != nil {
		if naming, known := x.server.cfg.Naming(); known {
			return naming
		}
	}
	return cluster.Naming{}
}

// sender is a hash of the request's token, and the session that it names.
func (x *exchange) sender(naming cluster.Naming) uint64 {
	return x.server.identity.Sender(new(x.head()), naming)
}

func (x *exchange) atPath(sender uint64) uint64 { return xxh3.HashStringSeed(x.target.path, sender) }
