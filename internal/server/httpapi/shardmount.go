package httpapi

import (
	"fmt"
	"net/url"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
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

// mounts are those of one node.
type mounts []ShardMount

func (ms mounts) hosts() (hosts []string) {
	for _, m := range ms {
		hosts = append(hosts, m.Host)
	}
	return hosts
}

// PlaceOf implements s3api.Mounts.
func (ms mounts) PlaceOf(host, path string) s3api.Place {
	if m := ms.over(host, path, false); m.Path != "" {
		return m.place()
	}
	return s3api.Unmounted
}

// PlacesBeneath implements s3api.Mounts.
func (ms mounts) PlacesBeneath(host, path string, own s3api.Place) (paths []string) {
	for _, m := range ms.beneath(host, path, own) {
		paths = append(paths, m.Path)
	}
	return paths
}

// over returns the mount in which a path lies, or the zero one. The longest path wins, and between
// equals one that names the host. A path that is ours yields only to such a one.
func (ms mounts) over(host, path string, ours bool) (best ShardMount) {
	for _, m := range ms {
		applies := (m.Host == host || m.Host == "" && !ours) && strings.HasPrefix(path, m.Path)
		if applies && (len(m.Path) > len(best.Path) || m.Path == best.Path && m.Host != "") {
			best = m
		}
	}
	return best
}

// beneath returns the mounts that show other shards beneath a path than its own mount does.
func (ms mounts) beneath(host, path string, outer s3api.Place) (inner []ShardMount) {
	for _, m := range ms {
		if len(m.Path) > len(path) && strings.HasPrefix(m.Path, path) && ms.over(host, m.Path, false) == m && outer.Name(m.Path) != m.Folder {
			inner = append(inner, m)
		}
	}
	return inner
}

// follow rewrites the target, if it lies in a mount, to the one under /v1/shards
// that it stands for.
func (ms mounts) follow(h *http1.Header, t *edge.Target) *api.Problem {
	if len(ms) == 0 {
		return nil
	}
	own := routeOver(t.Path)
	if own != nil && !own.yields {
		return nil
	}
	path, p := urltext.Unescape(t.Path)
	if path != t.Path {
		own = routeOver(path) // the operators' routes are found by the decoded path
	}
	if p != nil || own != nil && !own.yields && strings.HasPrefix(path, "/v1/") {
		return p
	}
	host := t.Host(h)
	best := ms.over(host, path, own != nil)
	if best.Path == "" {
		return nil
	}
	name := best.Folder + path[len(best.Path):]
	if !h.IsGet() && !h.IsHead() || !strings.HasSuffix(path, "/") {
		t.Path, t.Mounted, t.PostReplaces = edge.ShardsPath+url.PathEscape(name), true, best.PostReplaces
		return nil
	}
	if inner := ms.beneath(host, path, best.place()); inner != nil {
		folders := []string{name}
		for _, m := range inner {
			folders = append(folders, m.Folder)
		}
		return api.Problemf(api.BadRequest, "This path has the shards of several folders beneath it: list each of %q with %s?prefix=.", folders, listPath)
	}
	t.Path, t.Query = listPath, "prefix="+strings.ReplaceAll(url.QueryEscape(name), "+", "%20")+"&"+t.Query
	return nil
}

func (m ShardMount) place() s3api.Place { return s3api.Place{Path: m.Path, Folder: m.Folder} }
