package edge

import (
	"net/http"

	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// noteProxy is for a commit that has no key. Many HTTP proxies send a request again if its node is lost, and
// the copies have one outcome only if the proxy names them. nginx by default adds no header, and speaks HTTP/1.0.
func (x *Exchange) noteProxy() {
	if x.Caller.Proxied {
		x.Caller.ProxyID = string(x.Req.Header.Peek(identity.ProxyRequestID))
	}
	x.change.mayBeRepeat = x.Caller.ProxyID == "" && (x.Caller.Proxied || !x.Req.IsHTTP11)
}

// warnOfRepeat adds a warning to the refusal of a commit that has no key, if a proxy may have sent it
// twice. The first copy may then have been applied, and be the change for which this one is refused.
func (x *Exchange) warnOfRepeat(p *api.Problem) *api.Problem {
	decidedByState := p.Status == http.StatusConflict || p.Status == http.StatusPreconditionFailed || p.Status == http.StatusUnprocessableEntity
	if decidedByState && x.change.mayBeRepeat {
		p.Detail += " A proxy may have sent this request twice, so check whether your change is already there."
	}
	return p
}
