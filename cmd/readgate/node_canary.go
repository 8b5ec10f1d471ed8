package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/coreos/go-systemd/v22/daemon"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// Nodes that speak a version before 9 cannot work with this build, and refuse a directory that it has opened. So a node
// that is upgraded alone, as a StatefulSet's first pod is, must not open its directory, or it could not go back.

const canvassEvery = 200 * time.Millisecond

// whyWait says why a node may not open its directory yet, given its peers' wire versions, or returns "".
// It names no address, since anyone may ask. Silence does not permit a conversion: the earlier builds may only be out of reach.
// An empty directory needs only one peer that speaks this version. Its label would otherwise finalize a cluster that does not.
func whyWait(versions map[string]int, isEmpty, needsPeer bool) string {
	const unchanged = "This node has changed nothing on its disk, so the earlier build can still run on it."
	if all := slices.Sorted(maps.Values(versions)); len(all) > 0 {
		if all[0] < transport.OldestHello || all[0] < transport.WireVersion && (!isEmpty || all[len(all)-1] < transport.WireVersion) {
			return fmt.Sprintf("Another node speaks a version before %d, and cannot work with this build: finalize release %[1]d first, "+
				"or stop every node and start them all with this build. %s", transport.WireVersion, unchanged)
		}
	}
	if needsPeer && len(versions) == 0 {
		return fmt.Sprintf("This node's directory is of an earlier version, and no other node answers with version %d: start the others with this build too, "+
			"or correct this node's seeds. %s", transport.WireVersion, unchanged)
	}
	return ""
}

// awaitUpgradeOfPeers returns once the node may open its directory, or ctx has ended.
func (o *nodeOptions) awaitUpgradeOfPeers(ctx context.Context, network *transport.TCP, security *tls.Config, logger *slog.Logger) error {
	found := node.Inspect(vfs.Default, string(o.dir))
	if !found.Unlabelled && !found.Earlier {
		return nil
	}
	needsPeer := found.Earlier && (found.Replicated || slices.ContainsFunc(o.seeds, func(seed string) bool { return seed != o.address }))
	var reason atomic.Value
	waits := func() bool {
		versions := network.Canvass(ctx, o.seeds)
		now := whyWait(versions, found.Unlabelled, needsPeer)
		if now == "" || ctx.Err() != nil {
			return false
		}
		if reason.Swap(now) != now {
			logger.Warn(now, "peers", versions)
		}
		return true
	}
	if !waits() {
		return nil
	}
	stop, err := o.serveRefusals(security, func() string { return reason.Load().(string) }, logger)
	if err != nil {
		return err
	}
	defer stop()
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // or systemd would end the wait; serve reports a failure
	for wait.For(ctx, canvassEvery) {
		if !waits() {
			break
		}
	}
	return nil
}

// serveRefusals says on the agents' port that the node is alive, and why it does not serve, until stop is called.
func (o *nodeOptions) serveRefusals(security *tls.Config, reason func() string, logger *slog.Logger) (stop func(), err error) {
	listener, err := net.Listen("tcp", o.listen)
	if err != nil {
		return nil, err
	}
	if security != nil {
		listener = tls.NewListener(listener, security)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		adminapi.WriteProblem(w, api.Problemf(readgate.Unavailable, "%s", reason()))
	})
	uncached := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store, no-transform")
		routes.ServeHTTP(w, r)
	})
	server := &http.Server{Handler: uncached, ReadTimeout: o.timeout, WriteTimeout: o.timeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	server.SetKeepAlivesEnabled(false) // so that an agent's next request may reach another node
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // the log gives the reason too
	return func() {
		_ = server.Close()
		serving.Wait() // for the port to be free
	}, nil
}
