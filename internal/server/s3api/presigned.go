package s3api

// A presigned URL is handed to somebody who has no token. It allows the request that was signed, and tells of nothing else.

import (
	"slices"
	"strings"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/identity"
)

// bearersHeaders begin the names of the headers that count though a presigned URL does not cover them. They carry the request,
// describe its body, which is the bearer's to choose, or ask for less than the URL allows.
var bearersHeaders = []string{"Host", "Connection", "Expect", "Transfer-Encoding", "Proxy-Authorization", "Content-", "Digest", "Repr-Digest", "Range", "If-"}

// keepToSignature leaves an identified request nothing that its signer has not agreed to.
func keepToSignature(x *edge.Exchange) *api.Problem {
	signature, h := x.Token.Signature(), x.Req.Header
	if signature == nil {
		return nil
	}
	if x.Target.Authority != "" && x.Target.Host(h) != identity.HostOf(string(h.Host())) {
		return api.Problemf(api.Unauthorized, "The request was refused, because its URL has another host than its signed Host header: send it to the host that it was signed for.")
	}
	if !signature.Presigned() {
		return nil
	}
	key, _ := x.IdempotencyKey()
	var unsigned []string
	for field := range h.All() {
		name := string(field)
		if !signature.Covers(name) && !slices.ContainsFunc(bearersHeaders, func(start string) bool { return strings.HasPrefix(name, start) }) {
			unsigned = append(unsigned, name)
		}
	}
	for _, name := range unsigned {
		h.Del(name)
	}
	if signed, _ := x.IdempotencyKey(); signed != key { // its sender believes that a retry is safe
		return api.Problemf(api.Unauthorized, "The request was refused, because its presigned URL does not cover its idempotency key: have that header signed too, or leave it out.")
	}
	return nil
}

// isPresigned reports whether the request has no other credential than a presigned URL.
func isPresigned(x *edge.Exchange) bool {
	signature := x.Token.Signature()
	return signature != nil && signature.Presigned()
}

// forBearer returns a problem less what it says of the signer's other reads and folders.
func forBearer(p *api.Problem) *api.Problem {
	switch p.Code {
	case api.StaleRead:
		told := api.Problemf(p.Code, "Nothing was written, because something that this URL's session has read has changed since: have whoever signed it read that again, and then send the request again.")
		told.Hidden = p.Hidden + len(p.Stale)
		return told
	case api.Forbidden:
		return api.Problemf(p.Code, "The token that signed this URL does not allow this request: ask whoever signed it for another.")
	}
	return p
}
