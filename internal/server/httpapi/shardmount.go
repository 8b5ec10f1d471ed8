package httpapi

import (
	"fmt"
	"net/url"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/s3api"
	"readgate/internal/server/urltext"
)

// A ShardMount serves a folder's shards under a path of the operator's choosing, for
// agents whose URLs cannot be changed. A request there is the same as one under /v1/shards/.
type ShardMount struct {
	Host   string // in lower case and without a port; empty for every host
	Path   string // not percent-encoded, and with a slash at each end
	Folder string // empty for the root
	// PostReplaces is the operator's word that a POST here has a shard's whole content, and never an item to add to it.
	PostReplaces bool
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
	switch own := routeOver(m.Path); {
	case !readgate.ValidPrefix(m.Folder):
		return m, fmt.Errorf("%q is not a folder: give one such as plans/, or none", folder)
	case own != nil && (!own.yields || m.Host == ""):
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

// mountsBeneath returns the mounts that show other shards beneath a path than its own mount does.
func mountsBeneath(mounts []ShardMount, host, path string, outer s3api.Place) (inner []ShardMount) {
	for _, m := range mounts {
		if len(m.Path) > len(path) && strings.HasPrefix(m.Path, path) && mountOf(mounts, host, m.Path, false) == m && outer.Name(m.Path) != m.Folder {
			inner = append(inner, m)
		}
	}
	return inner
}

// followMount rewrites the target, if it lies in a mount, to the one under /v1/shards
// that it stands for.
func (t *target) followMount(h *http1.Header, mounts []ShardMount) *api.Problem {
	if len(mounts) == 0 {
		return nil
	}
	own := routeOver(t.path)
	if own != nil && !own.yields {
		return nil
	}
	path, p := urltext.Unescape(t.path)
	if path != t.path {
		own = routeOver(path) // the operators' routes are found by the decoded path
	}
	if p != nil || own != nil && !own.yields && strings.HasPrefix(path, "/v1/") {
		return p
	}
	host := t.host(h)
	best := mountOf(mounts, host, path, own != nil)
	if best.Path == "" {
		return nil
	}
	name := best.Folder + path[len(best.Path):]
	if !h.IsGet() && !h.IsHead() || !strings.HasSuffix(path, "/") {
		t.path, t.mounted, t.postReplaces = shardsPath+url.PathEscape(name), true, best.PostReplaces
		return nil
	}
	if inner := mountsBeneath(mounts, host, path, best.place()); inner != nil {
		folders := []string{name}
		for _, m := range inner {
			folders = append(folders, m.Folder)
		}
		return api.Problemf(api.BadRequest, "This path has the shards of several folders beneath it: list each of %q with %s?prefix=.", folders, listPath)
	}
	t.path, t.query = listPath, "prefix="+strings.ReplaceAll(url.QueryEscape(name), "+", "%20")+"&"+t.query
	return nil
}

func (m ShardMount) place() s3api.Place { return s3api.Place{Path: m.Path, Folder: m.Folder} }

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
