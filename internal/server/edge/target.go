package edge

import (
	"strings"

	"github.com/valyala/fasthttp"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

// ShardsPath and a shard's name make the Path of a request for that shard in any protocol. Copies of a commit are matched by their paths.
const ShardsPath = "/v1/shards/"

// A Target is a request's URL in parts, all still percent-encoded.
//
// The path is never cleaned: "a//b" and "a/../b" must be refused as names, not
// taken for other shards.
type Target struct {
	// Authority is the host[:port] that the request asks a proxy for, or else empty.
	Authority string

	Whole   string // the path as it came
	Base    string // the /s/{session} and /t/{token} that came first, in any order
	session string
	token   string
	Path    string // the rest; Config.Match may rewrite it, and the query
	Query   string

	// Config.Match sets the others.
	Mounted      bool   // the path stands for one beneath a mount
	PostReplaces bool   // as in that mount
	ShowsHealth  bool   // operators need this path while the cluster has no quorum, or the node no room
	Signed       bool   // the request is signed
	Endpoint     string // the host for which it is signed
	KeyHeader    string // has the idempotency key, if no usual header does
}

func parseTarget(uri string) (Target, *api.Problem) {
	var t Target
	uri, t.Query, _ = strings.Cut(uri, "?")
	if _, rest, ok := strings.Cut(uri, "://"); ok && !strings.HasPrefix(uri, "/") { // as sent to a proxy
		authority, path, _ := strings.Cut(rest, "/")
		t.Authority = authority[strings.LastIndex(authority, "@")+1:]
		uri = "/" + path
	}
	for t.Whole, t.Path = uri, uri; ; {
		for strings.HasPrefix(t.Path, "//") { // from a base URL that ends in a slash
			t.Path = t.Path[1:]
		}
		var part *string
		switch {
		case strings.HasPrefix(t.Path, "/s/"):
			part = &t.session
		case strings.HasPrefix(t.Path, "/t/"):
			part = &t.token
		default:
			return t, nil
		}
		value, _, _ := strings.Cut(t.Path[len("/s/"):], "/")
		end := len("/s/") + len(value)
		switch isSession := part == &t.session; {
		case value == "" && isSession:
			return t, api.Problemf(api.NoSession, "The session's name after /s/ is empty: use /s/{session}/v1/... as the path.")
		case value != "" && *part == "":
			*part, t.Base = value, t.Base+t.Path[:end]
		case value != "" && *part == value: // a link, which has the base, was added to the base URL
		case isSession:
			return t, api.Problemf(api.AmbiguousSession, "The URL names two different sessions: keep one /s/{session}.")
		default:
			return t, api.Problemf(api.BadRequest, "The URL has an empty token, or two different ones: keep one /t/{token}.")
		}
		t.Path = t.Path[end:]
	}
}

// idempotencyKey returns that of the request.
func (t *Target) idempotencyKey(h *http1.Header) (string, *api.Problem) {
	key, p := meaning.Key(h)
	if t.KeyHeader != "" && key == "" && p == nil {
		key = string(h.Peek(t.KeyHeader))
	}
	return key, p
}

// Args parses the query.
func (t *Target) Args() *fasthttp.Args {
	args := new(fasthttp.Args)
	args.Parse(t.Query)
	return args
}
