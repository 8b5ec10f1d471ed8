// Package dashboard serves the operator's page. It owns the page's files, which
// are in the binary, and the requests that only the page makes. For a session's reads
// and a shard's history the page uses the routes of package operator.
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
	"unicode/utf8"

	"readgate/internal/gateway"
	"readgate/internal/gateway/turns"
	"readgate/internal/node"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/monitor"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// hotShardsTimeout keeps the page live while there is no leader to ask.
const hotShardsTimeout = 500 * time.Millisecond

type dashboard struct {
	node    *node.Node
	gateway *gateway.Gateway
	server  *adminapi.Router
}

// Mount serves the dashboard to admins at /dashboard.
func Mount(server *adminapi.Router, n *node.Node) {
	d := dashboard{n, n.Gateway(), server}
	server.Mount("GET /dashboard", http.HandlerFunc(serveFile))
	server.Mount("GET /dashboard/{file}", http.HandlerFunc(serveFile))
	server.Mount("GET /dashboard/{$}", http.HandlerFunc(dropSlash))
	server.MountJSON("GET /dashboard/overview", d.overview)
	server.MountJSON("GET /dashboard/search", d.search)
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
	// Observing is set if the whole cluster is in observe mode. ObservedHolders have tokens that are.
	Observing       bool     `json:"observing"`
	ObservedHolders []string `json:"observed_holders,omitempty"`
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
	asking.Go(func() { o.ObservedHolders = d.server.ObservedHolders(r.Context()) })
	if m := d.node.Map(); m != nil {
		o.Observing = m.Settings.Rules.Observe
	}
	o.Overview = monitor.Survey(r.Context(), d.node, int(min(seconds, monitor.TimelineSeconds)), monitor.Filter{})
	asking.Wait()
	return o, nil
}

// search returns the rejections and troubles in which a name contains some text, or that one shard has caused.
func (d dashboard) search(r *http.Request) (any, error) {
	adminapi.Routine(r)
	filter := monitor.Filter{Text: r.URL.Query().Get("text"), Shard: r.URL.Query().Get("shard")}
	if text := filter.Text + filter.Shard; !utf8.ValidString(text) {
		return nil, api.Problemf(api.BadName, "%.80q is part of no name, since names are UTF-8.", text)
	}
	return monitor.Survey(r.Context(), d.node, 0, filter).Findings, nil
}

func number(r *http.Request, parameter string) (uint64, error) {
	text := r.URL.Query().Get(parameter)
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Problemf(api.BadRequest, "The parameter %s is %.40q: give a whole number.", parameter, text)
	}
	return n, nil
}
