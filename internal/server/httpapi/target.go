package httpapi

import (
	"strings"

	"github.com/valyala/fasthttp"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

// A target is a request's URL in parts, all still percent-encoded.
//
// The path is never cleaned: "a//b" and "a/../b" must be refused as names, not
// taken for other shards.
type target struct {
	// authority is the host[:port] that the request asks a proxy for, or else empty.
	authority string

	whole   string // the path as it came
	base    string // the /s/{session} and /t/{token} that came first, in any order
	session string
	token   string
	path    string // the rest
	query   string
	mounted bool       // the path stands for one beneath a mount
	s3      *s3Request // nil for a plain request

	postReplaces bool // as in its mount
}

func parseTarget(uri string) (target, *api.Problem) {
	var t target
	uri, t.query, _ = strings.Cut(uri, "?")
	if _, rest, ok := strings.Cut(uri, "://"); ok && !strings.HasPrefix(uri, "/") { // as sent to a proxy
		authority, path, _ := strings.Cut(rest, "/")
		t.authority = authority[strings.LastIndex(authority, "@")+1:]
		uri = "/" + path
	}
	for t.whole, t.path = uri, uri; ; {
		for strings.HasPrefix(t.path, "//") { // from a base URL that ends in a slash
			t.path = t.path[1:]
		}
		var part *string
		switch {
		case strings.HasPrefix(t.path, "/s/"):
			part = &t.session
		case strings.HasPrefix(t.path, "/t/"):
			part = &t.token
		default:
			return t, nil
		}
		value, _, _ := strings.Cut(t.path[len("/s/"):], "/")
		end := len("/s/") + len(value)
		switch isSession := part == &t.session; {
		case value == "" && isSession:
			return t, api.Problemf(api.NoSession, "The session's name after /s/ is empty: use /s/{session}/v1/... as the path.")
		case value != "" && *part == "":
			*part, t.base = value, t.base+t.path[:end]
		case value != "" && *part == value: // a link, which has the base, was added to the base URL
		case isSession:
			return t, api.Problemf(api.AmbiguousSession, "The URL names two different sessions: keep one /s/{session}.")
		default:
			return t, api.Problemf(api.BadRequest, "The URL has an empty token, or two different ones: keep one /t/{token}.")
		}
		t.path = t.path[end:]
	}
}

// idempotencyKey returns that of the request. An S3 SDK gives each call an ID, which all its attempts have.
func (t *target) idempotencyKey(h *http1.Header) (string, *api.Problem) {
	key, p := meaning.Key(h)
	if t.s3 != nil && key == "" && p == nil {
		key = string(h.Peek("Amz-Sdk-Invocation-Id"))
	}
	return key, p
}

// args parses the query.
func (t *target) args() *fasthttp.Args {
	args := new(fasthttp.Args)
	args.Parse(t.query)
	return args
}
