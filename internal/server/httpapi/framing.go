package httpapi

import "readgate/internal/server/api"

// checkLength refuses a PUT or POST that says neither how long its body is nor
// that it is chunked. "Transfer-Encoding: identity" says neither.
//
// HTTP gives such a request an empty body, but its sender often has one, which may
// come in a later packet. To take the request at its word would empty the shard.
func (x *exchange) checkLength() *api.Problem {
	if x.header.ContentLength() >= 0 || !x.header.IsPut() && !x.header.IsPost() {
		return nil
	}
	x.unread, x.last = true, true // what follows may be the body, and is no request
	return api.Problemf(api.BadRequest, "The request does not say how long its body is, and nothing was written: send it again with a Content-Length, which is 0 for no content, or with Transfer-Encoding: chunked.")
}
