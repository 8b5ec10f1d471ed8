package httpapi

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/urltext"
)

// A ShardMount serves a folder's shards under a path of the operator's choosing, for
// agents whose URLs cannot be changed. A request there is the same as one under /v1/shards/.
type ShardMount struct {
	Host   string // in lower case and without a port; empty for every host
	Path   string // not percent-encoded, and with a slash at each end
	Folder string // empty for the root
}

// agentsPaths are served on every host, since a rejection links to them. So are commandsPaths, since a
// command would take a shard's answer for its own success. operatorsPaths yield to a mount that names a host.
// An entry covers itself and all beneath it.
var (
	agentsPaths    = []string{"/v1/shards", "/v1/commits", "/v1/takes", "/v1/diffs", "/v1/parts", "/v1/session", "/mcp", "/s", "/t"}
	commandsPaths  = []string{"/v1/admin", "/v1/cluster"}
	operatorsPaths = []string{"/v1/openapi.json", "/healthz", "/readyz", "/routez", "/servez", metricsPath, "/dashboard", "/debug"}
)

func beneathAny(path string, parents []string) bool {
	return slices.ContainsFunc(parents, func(parent string) bool {
		rest, ok := strings.CutPrefix(path, parent)
		return ok && (rest == "" || rest[0] == '/')
	})
}

// ParseShardMount reads [HOST]/PATH[=FOLDER], such as /docs or http://wiki.internal/pages=wiki/.
func ParseShardMount(text string) (ShardMount, error) {
	place, folder, _ := strings.Cut(text, "=")
	if !strings.HasPrefix(place, "/") && !strings.Contains(place, "://") {
		place = "http://" + place
	}
	u, err := url.Parse(place)
	if err != nil || u.Host == "" && u.Path == "" || u.RawQuery != "" || u.User != nil {
		return ShardMount{}, fmt.Errorf("%q is not a mount: write a path and a folder, such as /docs=plans/ or wiki.internal/pages=wiki/", text)
	}
	m := ShardMount{Host: identity.HostOf(u.Host), Path: strings.TrimRight(u.Path, "/") + "/", Folder: strings.Trim(folder, "/")}
	if m.Folder != "" {
		m.Folder += "/"
	}
	switch {
	case !readgate.ValidPrefix(m.Folder):
		return m, fmt.Errorf("%q is not a folder: give one such as plans/, or none", folder)
	case beneathAny(m.Path, agentsPaths), beneathAny(m.Path, commandsPaths), m.Host == "" && beneathAny(m.Path, operatorsPaths):
		return m, fmt.Errorf("%s is one of Readgate's own paths: mount the shards elsewhere", m.Path)
	}
	return m, nil
}

// mountOf returns the mount in which a path lies, or the zero one. The longest path wins, and between
// equals one that names the host. A path that is ours yields only to such a one.
func mountOf(mounts []ShardMount, host, path string, ours bool) (best ShardMount) {
	for _, m := range mounts {
		applies := (m.Host == host || m.Host == "" && !ours) && strings.HasPrefix(path, m.Path)
		if applies && (len(m.Path) > len(best.Path) || m.Path == best.Path && m.Host != "") {
			best = m
		}
	}
	return best
}

// followMount rewrites the target, if it lies in a mount, to the one under /v1/shards
// that it stands for.
func (t *target) followMount(h *http1.Header, mounts []ShardMount) *api.Problem {
	if len(mounts) == 0 || beneathAny(t.path, agentsPaths) {
		return nil
	}
	path, p := urltext.Unescape(t.path)
	if p != nil || beneathAny(path, commandsPaths) {
		return p
	}
	best := mountOf(mounts, t.host(h), path, beneathAny(path, operatorsPaths))
	if best.Path == "" {
		return nil
	}
	name := best.Folder + path[len(best.Path):]
	isFetch := h.IsGet() || h.IsHead()
	switch {
	case isFetch && strings.HasSuffix(path, "/"):
		t.path, t.query = "/v1/shards", "prefix="+strings.ReplaceAll(url.QueryEscape(name), "+", "%20")+"&"+t.query
	default:
		t.path, t.mounted = shardsPath+url.PathEscape(name), true
	}
	return nil
}

// refuseOwnQuery refuses a write at a mount whose query holds anything but the session's name.
// The service that was here may have told /item?id=1 from /item?id=2.
func (x *exchange) refuseOwnQuery() *api.Problem {
	shard, _ := x.shardAfter(shardsPath) // which followMount has escaped
	naming, p := x.server.identity.AwaitNaming(x.ctx, x.head().Route, identifying{x})
	values, err := url.ParseQuery(x.target.query)
	if values.Del(naming.Query); p == nil && (err != nil || len(values) > 0) {
		return api.Problemf(api.BadRequest, "The path alone names the shard %.80q, and nothing was written: leave out the query.", shard)
	}
	return p
}
