package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/mirror"
)

func syncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync DIR",
		Short: "Keep a directory and a folder of shards in step, both ways",
		Long: `Keep a directory and a folder of shards in step, both ways, until it is stopped.

Where both sides have changed a file, their lines are merged. If they cannot be,
or git may have put another version in the file's place, neither side is changed,
and the shard is copied to DIR/.readgate-sync/conflicts. Make the file right, and
delete that copy. Whatever is replaced goes to DIR/.readgate-sync/trash or to the
cluster's trash. It sends no new file that git ignores, and writes none that git
would run or read as its configuration.

It needs a token that may write the folder, and has no session.`,
		Example: "  readgate sync ./docs --prefix docs/\n  readgate sync . --prefix code/ --exclude node_modules --once",
		Args:    cobra.ExactArgs(1),
	}
	prefix := cmd.Flags().String("prefix", "", "the `folder` of shards")
	exclude := cmd.Flags().StringArray("exclude", nil, "leave out files and directories whose last name matches a `pattern`; repeatable")
	once := cmd.Flags().Bool("once", false, "make one pass, and exit with 1 if it leaves a conflict or leaves a file out")
	listen := cmd.Flags().String("metrics-listen", "", "serve /metrics at an `address`, such as 127.0.0.1:9740")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) (err error) {
		shown := &syncDisplay{progress: newProgress(cmd.ErrOrStderr()), cmd: cmd, counts: map[mirror.Kind]int{}, registry: prometheus.NewRegistry()}
		shown.changes = promauto.With(shown.registry).NewCounterVec(prometheus.CounterOpts{Name: "readgate_sync_changes_total", Help: "Files and shards that were changed."}, []string{"kind"})
		die := func(err error) {
			shown.end()
			cmd.PrintErrln("readgate:", err)
			os.Exit(1)
		}
		m, err := mirror.Open(mirror.Config{Client: client, Dir: args[0], Prefix: folder(*prefix), Exclude: *exclude, Progress: shown, Report: shown.report, Die: die})
		if err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, m.Close()) }()
		if *listen != "" {
			server, err := shown.serveMetrics(m, *listen)
			if err != nil {
				return err
			}
			defer server.Close()
		}
		if !*once {
			return m.Follow(ctx, func() {
				shown.sumUp(m)
				cmd.PrintErrln("Following changes until it is stopped.")
			})
		}
		if err := m.Once(ctx); err != nil {
			shown.end()
			return fmt.Errorf("the sync stopped, and can be run again: %w", err)
		}
		switch shown.sumUp(m); {
		case m.Count(mirror.Conflict) > 0:
			return errors.New("it left " + count(m.Count(mirror.Conflict), "conflict"))
		case m.Count(mirror.LeftOut) > 0:
			return fmt.Errorf("it left out %s: mend or --exclude each", count(m.Count(mirror.LeftOut), "file"))
		}
		return nil
	})
}

// A syncDisplay shows a bar and a summary for the first pass, and then a line for each change.
type syncDisplay struct {
	*progress
	cmd       *cobra.Command
	following atomic.Bool
	counts    map[mirror.Kind]int
	registry  *prometheus.Registry
	changes   *prometheus.CounterVec
}

var syncVerbs = []struct {
	kind mirror.Kind
	verb string
}{{mirror.Sent, "sent"}, {mirror.Received, "received"}, {mirror.Merged, "merged"}, {mirror.DeletedShard, "deleted in the cluster"}, {mirror.DeletedFile, "deleted here"}}

func (d *syncDisplay) Add(shards int, bytes int64) {
	if !d.following.Load() {
		d.progress.Add(shards, bytes)
	}
}

func (d *syncDisplay) report(e mirror.Event) {
	warn := func(format string, args ...any) {
		d.end()
		d.cmd.PrintErrf(format+"\n", args...)
	}
	switch e.Kind {
	case mirror.Conflict:
		warn("%s: conflict: %s. Neither side was changed. Make the file right, and then delete the shard's copy, %s", plain(e.Name), e.Why, plain(e.Copy))
	case mirror.LeftOut:
		warn("%s: left out: %s", plain(e.Name), e.Why)
	case mirror.Notice:
		warn("%s", e.Why)
	}
	for _, v := range syncVerbs {
		if v.kind != e.Kind {
			continue
		}
		d.counts[e.Kind]++
		if d.changes.WithLabelValues(string(e.Kind)).Inc(); d.following.Load() {
			fmt.Fprintf(d.cmd.OutOrStdout(), "%s %s: %s\n", time.Now().Format(time.TimeOnly), plain(e.Name), v.verb)
		}
	}
}

func (d *syncDisplay) sumUp(m *mirror.Mirror) {
	var parts []string
	for _, v := range syncVerbs {
		if n := d.counts[v.kind]; n > 0 {
			parts = append(parts, humanize.Comma(int64(n))+" "+v.verb)
		}
	}
	if n := m.Count(mirror.Conflict); n > 0 {
		parts = append(parts, count(n, "conflict"))
	}
	fmt.Fprintf(d.cmd.OutOrStdout(), "Synced in %v: %s.\n", d.end(), cmp.Or(strings.Join(parts, ", "), "nothing changed"))
	d.following.Store(true)
}

func (d *syncDisplay) serveMetrics(m *mirror.Mirror, address string) (*http.Server, error) {
	gauge := func(name, help string, value func() float64) {
		promauto.With(d.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("readgate_sync_lag_seconds", "Time since the directory and the cluster were last known to be in step.", func() float64 { return m.Lag().Seconds() })
	gauge("readgate_sync_conflicts", "Files that are in conflict.", func() float64 { return float64(m.Count(mirror.Conflict)) })
	gauge("readgate_sync_left_out", "Files and shards that cannot be copied.", func() float64 { return float64(m.Count(mirror.LeftOut)) })
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(d.registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // until it is closed
	return server, nil
}
