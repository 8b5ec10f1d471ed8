package httpapi

import (
	"net/http"

	"readgate/internal/server/api"
)

// A reverse proxy can hide two things from a node: that an agent has hung up, and that a
// request is the proxy's repeat of one that another node may have applied. The configurations
// in packaging/proxies hide neither. This file has what they rely on, and what helps behind others.

// cameThroughProxy reports whether the request has a header that proxies add.
func (x *exchange) cameThroughProxy() bool {
	for _, header := range [...]string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"} {
		if len(x.req.Header.Peek(header)) > 0 {
			return true
		}
	}
	return false
}

// proxyKey returns the key that a proxy gives each request, and every repeat of it.
//
// X-Request-Id would not do. Agents send that too, some with one value for a whole
// task, and the second of two equal appends would then be taken for a repeat.
func (x *exchange) proxyKey() string {
	if x.req.Header.IsGet() {
		return ""
	}
	return string(x.req.Header.Peek("Proxy-Idempotency-Key"))
}

// proxyMayRepeat reports whether the request may have come through a proxy that gives it no key.
// nginx by default adds no header, and speaks HTTP/1.0.
func (x *exchange) proxyMayRepeat() bool {
	return x.caller.ProxyKey == "" && (x.cameThroughProxy() || !x.req.IsHTTP11)
}

// warnOfRepeat adds to the refusal of a commit that has no key, if a proxy may have repeated
// it. The first copy may then be the very change that this one is refused for.
func (x *exchange) warnOfRepeat(p *api.Problem) *api.Problem {
	decidedByState := p.Status == http.StatusConflict || p.Status == http.StatusPreconditionFailed || p.Status == http.StatusUnprocessableEntity
	if decidedByState && x.change.mayBeRepeat {
		p.Detail += " A proxy may have sent this request twice, so check whether your change is already there."
	}
	return p
}
