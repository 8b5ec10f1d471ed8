package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
	"readgate/internal/server/mcpapi"
)

// An MCP post may get 429 or 503 before it is served. Its client never sends a notice of
// cancellation twice, so the node keeps any that the post has, and serves it later. Some clients'
// libraries give up at such a status, so calls are refused inside a 200.

const (
	// maxKeptNotices bounds the kept posts that wait to be identified. Those whose token was in the last
	// table of tokens are counted apart from the others. Each has a head, and about maxNoticeBytes at most.
	maxKeptNotices = 1024
	// keptNoticePause comes between two attempts to identify one.
	keptNoticePause = 20 * time.Millisecond
	// unidentified is no agent's session, and not the empty one that operators' requests are charged to.
	unidentified = "\x00"
)

// readUnidentified reads a post whose sender cannot be told for now, if there is room. All such posts are charged to one session.
func (x *exchange) readUnidentified() {
	if x.event.Kind == KindMCP && x.req.Header.IsPost() && x.server.admission.Enter(&x.pass, "", unidentified) {
		_, _ = x.readBody(readgate.MaxCommitBytes) // the refusal stands, whatever comes of this
	}
}

// refusePost takes the 429 or 503 of a post that has come whole.
func (x *exchange) refusePost(post []byte, p *api.Problem) {
	if x.describeAnyway(post) {
		return
	}
	x.post.toolErrors = mcpapi.Refuse(post, p)
	if notices := mcpapi.Notices(post, maxNoticeBytes); notices != nil {
		x.keepNotice(notices)
	}
}

// describeAnyway answers a refused post that only asks about the server, and reports whether it did. The SDKs raise an error
// to initialize or tools/list in the agent's program, where no model sees it. The answer is the same for everyone, and takes no work.
func (x *exchange) describeAnyway(post []byte) bool {
	if naming := x.server.cfg.Naming; naming != nil {
		if _, known := naming(); !known { // nor are the other settings, on which the tools depend
			return false
		}
	}
	if !mcpapi.OnlyDescribes(post) {
		return false
	}
	answer := mcpapi.Serve(x.ctx, mcpapi.Post{Caller: &api.Caller{Gateway: x.server.cfg.Gateway}, Body: post, Headers: x.req.Header})
	defer answer.Release()
	if answer.Status == http.StatusOK {
		x.post.toolErrors, x.post.client = slices.Clone(answer.Body), answer.Client
	}
	return answer.Status == http.StatusOK
}

// sendToolErrors sends what refusePost has made of p. Observers are shown p itself.
func (x *exchange) sendToolErrors(p *api.Problem) {
	if len(x.post.toolErrors) == 0 {
		x.begin(http.StatusAccepted)
		x.send(textType, nil)
	} else {
		if x.begin(http.StatusOK); x.post.client != "" {
			x.answer.Set(mcpClientHeader, x.post.client)
		}
		x.send(jsonType, x.post.toolErrors)
	}
	x.event.Status, x.event.Code = p.Status, p.Code
}

// keepNotice serves a post once its sender can be told, unless the server stops first.
func (x *exchange) keepNotice(post []byte) {
	s := x.server
	count := &s.keptOther
	if s.tokens.WasIssued(x.token.Secret) {
		count = &s.keptIssued
	}
	if count.Add(1) > maxKeptNotices {
		count.Add(-1)
		return
	}
	passedOn := s.keptNotices.add(s.sender(x.head()))
	head := new(x.head()).Clone()
	s.http1.Go(func() {
		defer count.Add(-1)
		for !s.tryNotice(head, post) {
			if !wait.For(s.streams, keptNoticePause) {
				return // it stays filed, so its sender's commits are refused
			}
		}
		passedOn()
	})
}

// noticesAhead returns the notices that the node keeps for the request's sender.
func (x *exchange) noticesAhead() (notices []chan struct{}) {
	k := &x.server.keptNotices
	if k.count.Load() == 0 {
		return nil
	}
	senders := x.server.senders(x.head())
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, sender := range slices.Compact(senders[:]) {
		notices = append(notices, k.bySender[sender]...)
	}
	return notices
}

// awaitNotices holds a commit until the gateway has its sender's kept notices. Otherwise the commit
// could be accepted on a read that one of them cancels. post is the body of an MCP post, or nil. A
// post without a commit does not wait, since it may be a notice itself.
func (x *exchange) awaitNotices(notices []chan struct{}, post []byte) *api.Problem {
	if x.GoAlone(); post != nil && !mcpapi.Commits(post) {
		return nil
	}
	x.arrive()
	for _, notice := range notices {
		select {
		case <-notice:
		case <-x.ctx.Done():
			return api.ProblemOf(x.ctx.Err())
		}
	}
	return nil
}

// tryNotice reports whether a kept post is done with.
func (s *Server) tryNotice(head *identity.Head, post []byte) bool {
	ctx, cancel := context.WithTimeout(s.streams, s.clock.Timeout)
	defer cancel()
	caller := &api.Caller{Gateway: s.cfg.Gateway}
	_, p := s.identity.Identify(ctx, head, caller, identity.Unhurried{})
	if p == nil {
		_, p = s.identity.Rename(ctx, head, caller, identity.Unhurried{})
	}
	if p == nil && caller.Grant.HasSessions() { // from here the gateway keeps trying
		mcpapi.Serve(ctx, mcpapi.Post{Caller: caller, Body: post, Client: head.Header.Peek(mcpClientHeader)}).Release()
	}
	return p == nil || !retryable(p.Status)
}
