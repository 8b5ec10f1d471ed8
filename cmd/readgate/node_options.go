package main

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate/internal/base/logqueue"
	"readgate/internal/base/networks"
	"readgate/internal/base/pure"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// tuning holds the settings of a node that say nothing of who or where it is. The
// commands that set nodes up take them too, and pass them on.
type tuning struct {
	flags *pflag.FlagSet

	tokens           choiceValue
	allowedHosts     []string
	postReplaces     []string
	balancers        []string
	adminTokenFile   pathValue
	timeout, drain   time.Duration
	historyRetention time.Duration
	maxConnections   int

	memoryBytes, sessionBytes, historyBytes, recordBytes, logBytes sizeValue
	procs                                                          int

	noteDir pathValue

	logLevel, logFormat choiceValue
	slowRequest         time.Duration
	traceURL            urlValue

	mounts mountsValue
}

func newTuning() *tuning {
	f := pflag.NewFlagSet("tuning", pflag.ContinueOnError)
	f.SortFlags = false
	t := &tuning{
		flags:     f,
		tokens:    choiceOf("auto", "required", "optional"),
		logLevel:  choiceOf("info", "debug", "warn", "error"),
		logFormat: choiceOf("text", "json"),

		sessionBytes: node.DefaultSessionBytes,
		logBytes:     node.DefaultLogBytes,
	}
	f.Var(&t.mounts, "mount", "serve shards at a path of your own, such as /docs=plans/ or wiki.internal/pages=wiki/; repeatable")
	f.StringSliceVar(&t.postReplaces, "post-replaces", nil, "`mounts`, such as /docs, at which a POST has a shard's whole new content, and never one item to add")
	f.Var(&t.tokens, "tokens", "whether requests need a token; auto requires one off loopback")
	f.Var(&t.adminTokenFile, "admin-token-file", "`file` with a token that has every right")
	f.StringSliceVar(&t.allowedHosts, "allowed-hosts", nil, "host `names`, besides loopback's, that a request may use without a token, for S3, or through the node as its proxy")
	f.StringSliceVar(&t.balancers, "balancers", nil, "`networks` or addresses of the TCP balancers in front of the node, which may name their clients by the PROXY protocol")
	f.DurationVar(&t.timeout, "timeout", edge.DefaultTimeout, "the longest that a request may take; raise it for patient clients, and writers of hot shards waste fewer attempts")
	f.DurationVar(&t.drain, "drain", edge.DefaultDrain, "how long a node that is stopping waits for agents with idle connections; set it above their longest pause, and a restart loses no request")
	f.IntVar(&t.maxConnections, "max-connections", edge.DefaultMaxConnections, "the most connections from agents to a node")
	f.DurationVar(&t.slowRequest, "slow-request", 250*time.Millisecond, "how long an agent's request may take before it is logged with its steps")
	f.Var(&t.traceURL, "trace-url", "where to send the spans of requests that have a sampled traceparent, by OTLP, such as http://collector:4318/v1/traces")
	f.Var(&t.memoryBytes, "memory", "a node's memory budget (default: a share of half the machine's, at most 5.5GiB)")
	f.Var(&t.sessionBytes, "session-budget", "a node's disk for sessions, past which the longest idle are pruned")
	f.DurationVar(&t.historyRetention, "history-retention", 0, "how long old versions of shards and the record of commits are kept, where disk and memory allow (default 24h)")
	f.Lookup("history-retention").DefValue = "0" // which the help leaves out
	f.Var(&t.historyBytes, "history-budget", "the most of a node's disk for old versions (default: as much as they leave free)")
	f.Var(&t.recordBytes, "record-budget", "a node's disk for the record of commits (default: a sixteenth of the disk, at most 4GiB)")
	f.Var(&t.logBytes, "log-budget", "disk for the log that is kept for absent nodes")
	f.IntVar(&t.procs, "procs", 0, "a fixed number of cores for a node to use (default: as many as its load needs)")
	f.Var(&t.noteDir, "note-dir", "`directory`, outside the data and never put back with it, where a node's process leaves proof of its disk for the next (default "+defaultNoteDir+")")
	f.Var(&t.logLevel, "log-level", "the least that is logged")
	f.Var(&t.logFormat, "log-format", "the form of log lines")
	for _, name := range []string{"slow-request", "timeout", "drain", "max-connections", "history-retention"} {
		cobra.CheckErr(f.SetAnnotation(name, aboveZero, []string{}))
	}
	return t
}

// logger returns a logger that never blocks, and a function that flushes it.
func (t *tuning) logger(out io.Writer) (logger *slog.Logger, flush func()) {
	levels := map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}
	options := &slog.HandlerOptions{Level: levels[t.logLevel.String()], ReplaceAttr: hideTokens}
	queue := logqueue.New(out, func(lines int) { logger.Warn("the log's output fell behind", "dropped_lines", lines) })
	if logger = slog.New(slog.NewTextHandler(queue, options)); t.logFormat.String() == "json" {
		logger = slog.New(slog.NewJSONHandler(queue, options))
	}
	pure.Logger.Store(logger)
	return logger, queue.Close
}

func hideTokens(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindString {
		a.Value = slog.StringValue(access.Redact(a.Value.String()))
	}
	return a
}

// httpConfig returns the server's settings, still without the node behind it.
func (o *nodeOptions) httpConfig() (httpapi.Config, error) {
	policies := map[string]edge.TokenPolicy{"auto": edge.TokensOffLoopback, "required": edge.TokensRequired, "optional": edge.TokensOptional}
	c := httpapi.Config{
		Timeout:        o.timeout,
		Drain:          o.drain,
		Tokens:         policies[o.tokens.String()],
		TokensFile:     filepath.Join(string(o.dir), "tokens.json"),
		AllowedHosts:   o.allowedHosts,
		MaxConnections: o.maxConnections,
		Balancers:      networks.List(strings.Join(o.balancers, ",")),
	}
	if err := c.Balancers.Validate(); err != nil {
		return c, fmt.Errorf("--balancers: %w", err)
	}
	if o.adminTokenFile != "" {
		var err error
		if c.AdminToken, err = readAdminToken(string(o.adminTokenFile)); err != nil {
			return c, err
		}
	}
	return c, o.configureFixedURLs(&c)
}
