package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/base/textfile"
	"readgate/internal/verify/check"
	"readgate/internal/verify/swarm"
)

type swarmOptions struct {
	workload                  string
	settings                  []string
	scale                     float64
	agents, shards            int
	clusterFile               string
	urls                      []string
	token, caFile             string
	part                      string
	startAt                   time.Time
	clockUncertainty          time.Duration
	seedOnly, noSeed          bool
	historyFile               string
	excerptFile, timelineFile string
	readBack, check           bool
	jsonFile                  string
	quiet                     bool
}

func swarmCommand() *cobra.Command {
	var o swarmOptions
	cmd := &cobra.Command{
		Use:   "swarm",
		Short: "Run stand-in agents against a cluster and report what they saw",
		Long: "Run stand-in agents against a cluster and report what they saw.\n\nShipped workloads:\n  " +
			strings.Join(swarm.Shipped(), "\n  "),
		Example: "  readgate swarm --workload peak --scale 0.1 --duration 20s\n" +
			"  readgate swarm --workload hot --set group.writers.think=1s --check",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVarP(&o.workload, "workload", "w", "peak", "a shipped workload, or a .toml `file`")
	setting := func(name, quote, usage string) {
		f.Func(name, usage, func(value string) error {
			o.settings = append(o.settings, name+"="+quote+value+quote)
			return nil
		})
	}
	setting("duration", `"`, "`time` to measure for (default 60s, or the workload's)")
	setting("warmup", `"`, "`time` to run before measuring (default 10s, or the workload's)")
	setting("load", "", "run the agents `factor` times as fast, by dividing their think time")
	setting("seed", "", "`number` that decides the text and the agents' choices")
	setting("prefix", `"`, "`folder/` that holds the swarm's shards (default swarm/)")
	f.Float64Var(&o.scale, "scale", 1, "multiply the agents, their rate and their shards by `factor`")
	f.IntVar(&o.agents, "agents", 0, "agents in the largest group")
	f.IntVar(&o.shards, "shards", 0, "shards in the largest folder")
	f.Func("set", "override any `key=value` of the workload, such as group.agents.reads=20; may be repeated", func(s string) error {
		o.settings = append(o.settings, s)
		return nil
	})
	f.StringVar(&o.clusterFile, "cluster", "readgate-data/cluster.json", "the `file` that readgate up wrote")
	f.StringSliceVar(&o.urls, "url", nil, "the nodes' URLs, in place of --cluster")
	f.StringVar(&o.token, "token", "", "bearer token (default $READGATE_TOKEN)")
	f.StringVar(&o.caFile, "ca", "", "PEM `file` of the authority that signed the nodes' certificates")
	f.StringVar(&o.part, "part", "0/1", "run part `i/n` of the agents and the seeding, from 0")
	f.TimeVar(&o.startAt, "start-at", time.Time{}, []string{time.RFC3339}, "when all parts start their agents, in RFC 3339")
	f.DurationVar(&o.clockUncertainty, "clock-uncertainty", 0, "how far this machine's clock may be from the other parts'")
	f.BoolVar(&o.seedOnly, "seed-only", false, "create the shards and stop")
	f.BoolVar(&o.noSeed, "no-seed", false, "the shards exist already")
	f.StringVar(&o.historyFile, "history", "", "record every request in `file`, for readgate check")
	f.StringVar(&o.excerptFile, "excerpt", "", "also record in `file` the commits with which the other parts' histories can be checked one by one")
	f.BoolVar(&o.readBack, "read-back", false, "at the end, read every shard that was written")
	f.BoolVar(&o.check, "check", false, "record, read back and check the history; exit with 1 if it breaks the contract")
	f.StringVar(&o.jsonFile, "json", "", "also write the report to `file` as JSON")
	f.StringVar(&o.timelineFile, "timeline", "", "write each second's counts by node to `file` during the run, for readgate swarm review")
	f.BoolVarP(&o.quiet, "quiet", "q", false, "show no progress")
	cmd.MarkFlagsMutuallyExclusive("cluster", "url")
	cmd.MarkFlagsMutuallyExclusive("seed-only", "no-seed")
	cmd.MarkFlagsMutuallyExclusive("seed-only", "check")
	cmd.AddCommand(swarmMergeCommand(), swarmReviewCommand())
	return cmd
}

func swarmMergeCommand() *cobra.Command {
	var jsonFile string
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Add up the reports of a run's parts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			report, err := swarm.Merge(paths...)
			if err != nil {
				return err
			}
			return writeSwarmReport(report, cmd.OutOrStdout(), jsonFile)
		},
	}
	cmd.Flags().StringVar(&jsonFile, "json", "", "also write the report to `file` as JSON")
	return cmd
}

func swarmReviewCommand() *cobra.Command {
	var review swarm.Review
	cmd := &cobra.Command{
		Use:   "review TIMELINE...",
		Short: "Hold the timelines of a run's parts to the promised times, window by window",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			for _, path := range paths {
				if err := review.Add(path); err != nil {
					return err
				}
			}
			return review.WriteText(cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringVar(&review.Group, "group", "", "`name` of the group whose waits count (default all)")
	f.IntSliceVar(&review.ExceptNodes, "except-nodes", nil, "leave out the waits of requests that went to these `nodes` first, from 0 in the order of their URLs")
	f.IntSliceVar(&review.ExceptSeconds, "except-seconds", nil, "leave out the waits that ended in these `seconds`, from 0 after the warm-up")
	f.IntVar(&review.WindowSeconds, "window", 10, "`seconds` in each window")
	return cmd
}

func (o *swarmOptions) run(ctx context.Context, out, progress io.Writer) error {
	config, err := o.config()
	if err != nil {
		return err
	}
	if !o.quiet {
		config.Progress = func(line string) { fmt.Fprintln(progress, line) }
	}
	var record *os.File
	if o.historyFile != "" {
		record, err = os.Create(o.historyFile)
	} else if o.check {
		record, err = os.CreateTemp("", "readgate-*.history")
	}
	if err != nil {
		return err
	}
	temporary := o.historyFile == ""
	if record != nil {
		config.History = record
		defer func() {
			if record.Close(); temporary {
				_ = os.Remove(record.Name())
			}
		}()
	}
	for path, w := range map[*string]*io.Writer{&o.excerptFile: &config.Excerpt, &o.timelineFile: &config.Timeline} {
		if *path == "" {
			continue
		}
		file, err := os.Create(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		*w = file
	}
	s, err := swarm.Open(ctx, config)
	if err != nil {
		return err
	}
	report, err := o.steps(s)
	if err = errors.Join(err, s.Close()); report == nil {
		return err
	}
	if o.check && ctx.Err() == nil {
		checkErr := checkSwarmHistory(ctx, record.Name(), report, out)
		temporary = temporary && checkErr == nil // keep the evidence
		err = errors.Join(err, checkErr)
	} else if o.check {
		err = errors.Join(err, errors.New("the run was stopped, so its history has not been checked"))
	}
	return errors.Join(err, writeSwarmReport(report, out, o.jsonFile))
}

func checkSwarmHistory(ctx context.Context, path string, report *swarm.Report, out io.Writer) error {
	found, err := check.Files(ctx, []string{path}, check.Options{Doubt: check.LongestStall})
	if err != nil {
		return err
	}
	report.Check = &swarm.Check{Requests: found.Ops, Rejections: found.Rejected, Needless: found.Needless, NotYourTurn: found.NotYourTurn, BySelf: found.BySelf, Excused: found.Excused}
	if found.OK() {
		return nil
	}
	for _, count := range found.Found {
		report.Check.Violations += count
	}
	fmt.Fprintln(out, found)
	return fmt.Errorf("the history in %s breaks the contract", path)
}

func (o *swarmOptions) steps(s *swarm.Swarm) (*swarm.Report, error) {
	if !o.noSeed {
		if err := s.Seed(); err != nil || o.seedOnly {
			return nil, err
		}
	}
	report, err := s.Run(o.startAt)
	if err == nil && (o.readBack || o.check) {
		err = s.ReadBack()
	}
	return report, err
}

func (o *swarmOptions) config() (c swarm.Config, err error) {
	c.ClockUncertainty = o.clockUncertainty
	if c.Token = o.token; c.Token == "" {
		c.Token = os.Getenv("READGATE_TOKEN")
	}
	if _, err := fmt.Sscanf(o.part, "%d/%d", &c.Part, &c.Parts); err != nil || c.Parts < 1 {
		return c, fmt.Errorf("--part %s: give i/n, such as 0/4", o.part)
	}
	if o.check && c.Parts > 1 {
		return c, errors.New("one part cannot be checked alone; use --history and --read-back, then readgate check on all parts' files")
	}
	if o.excerptFile != "" && o.historyFile == "" {
		return c, errors.New("--excerpt needs --history")
	}
	if o.scale <= 0 {
		return c, errors.New("--scale must be above 0")
	}
	if c.Workload, err = swarm.Load(o.workload, o.settings...); err != nil {
		return c, err
	}
	c.Workload.Scale(o.scale)
	if o.agents != 0 {
		c.Workload.LargestGroup().Agents = o.agents
	}
	if o.shards != 0 {
		folder := c.Workload.LargestFolder()
		if folder == nil {
			return c, fmt.Errorf("--shards: workload %s has no folder", o.workload)
		}
		folder.Shards = o.shards
	}
	if o.caFile != "" {
		pem, err := textfile.Read(o.caFile)
		if err != nil {
			return c, err
		}
		if c.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); !c.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return c, fmt.Errorf("%s holds no PEM certificate", o.caFile)
		}
	}
	for _, url := range o.urls {
		c.Cluster.Nodes = append(c.Cluster.Nodes, swarm.Member{URL: url})
	}
	if c.Direct = len(o.urls) == 0; c.Direct { // a URL may be a proxy's
		if c.Cluster, err = swarm.ReadCluster(o.clusterFile); err != nil {
			return c, fmt.Errorf("%w; start a cluster with readgate up, or name one with --cluster or --url", err)
		}
	}
	return c, nil
}

func writeSwarmReport(r *swarm.Report, out io.Writer, jsonFile string) error {
	if err := r.WriteText(out); err != nil || jsonFile == "" {
		return err
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(jsonFile, append(text, '\n'), 0o644)
}
