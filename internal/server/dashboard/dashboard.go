// Package dashboard serves the operator's page. It owns the page's files, which
// are in the binary, and the two requests that the page makes.
//
// It promises that the page loads nothing from elsewhere and that names and
// content stay text: the browser is told to refuse any string as markup. Every
// link is relative, so the page works beneath /t/{token} or a proxy's prefix.
package dashboard

import (
	"cmp"
	"context"
	"embed"
	"net/http"
	"strconv"
	"sync"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/turns"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// hotShardsTimeout keeps the page live while there is no leader to ask.
const hotShardsTimeout = 500 * time.Millisecond

type dashboard struct {
	monitor *monitor.Monitor
	gateway *gateway.Gateway
}

// Mount serves the dashboard to admins at /dashboard.
func Mount(server *httpapi.Server, m *monitor.Monitor, g *gateway.Gateway) {
	d := dashboard{m, g}
	server.Mount("GET /dashboard", http.HandlerFunc(serveFile))
	server.Mount("GET /dashboard/{file}", http.HandlerFunc(serveFile))
	server.Mount("GET /dashboard/{$}", http.HandlerFunc(dropSlash))
	server.MountJSON("GET /dashboard/overview", d.overview)
	server.MountJSON("GET /dashboard/diff", d.diff)
}

func serveFile(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer") // the URL may hold a token
	http.ServeFileFS(w, r, files, "static/"+cmp.Or(r.PathValue("file"), "page.html"))
}

// dropSlash does without http.Redirect, which would make the link absolute.
func dropSlash(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Location", "../dashboard")
	w.WriteHeader(http.StatusFound)
}

type overview struct {
	*monitor.Overview
	// HotShards is null if the leader could not be asked.
	HotShards []turns.HotShard `json:"hot_shards"`
}

func (d dashboard) overview(r *http.Request) (any, error) {
	seconds, err := number(r, "seconds")
	if err != nil {
		return nil, err
	}
	var o overview
	var asking sync.WaitGroup
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(r.Context(), hotShardsTimeout)
		defer cancel()
		if hot, err := d.gateway.HotShards(ctx); err == nil {
			o.HotShards = append([]turns.HotShard{}, hot...)
		}
	})
	o.Overview = d.monitor.Survey(r.Context(), int(min(seconds, monitor.TimelineSeconds)))
	asking.Wait()
	return o, nil
}

// A change is a diff, or the reason why there is none.
type change struct {
	Diff string `json:"diff"`
	Note string `json:"note"`
}

func (d dashboard) diff(r *http.Request) (any, error) {
	shard := r.URL.Query().Get("shard")
	if !readgate.ValidShard(shard) {
		return nil, api.Problemf(api.BadName, "%.80q is not a shard name: take one from a rejection.", shard)
	}
	from, err := d.version(r, shard, "from")
	if err != nil {
		return nil, err
	}
	to, err := d.version(r, shard, "to")
	if err != nil {
		return nil, err
	}
	diff, ok := api.Unified(shard, from, to)
	c := change{Diff: diff}
	switch {
	case !ok:
		c.Note = "These versions are not text, or are too long to compare."
	case !to.Exists:
		c.Note = "The shard was deleted."
	case !from.Exists:
		c.Note = "The shard was created."
	case diff == "":
		c.Note = "The shard was written again with the same content."
	}
	return c, nil
}

// version returns the one that a parameter names. Version 0 is the shard's absence.
func (d dashboard) version(r *http.Request, shard, parameter string) (readgate.Document, error) {
	version, err := number(r, parameter)
	if err != nil || version == 0 {
		return readgate.Document{}, err
	}
	return d.gateway.Peek(r.Context(), shard, readgate.Position(version))
}

func number(r *http.Request, parameter string) (uint64, error) {
	text := r.URL.Query().Get(parameter)
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Problemf(api.BadRequest, "The parameter %s is %.40q: give a whole number.", parameter, text)
	}
	return n, nil
}
