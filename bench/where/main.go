// Command where shows where a cluster's time goes. One verb samples a node and its machine
// into a file, and the others turn such files into tables. See ../README.md.
package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
)

func main() {
	var s sampler
	pflag.CommandLine.SortFlags = false
	pflag.StringVar(&s.url, "url", "", "sample: the node, unless the machine has only agents")
	pflag.StringVar(&s.tokenFile, "token-file", "", "sample: a `file` with a token for /metrics")
	pflag.StringVar(&s.caFile, "ca", "", "sample: the PEM `file` of the node's authority")
	every := pflag.Duration("every", 2*time.Second, "sample: the time between samples")
	duration := pflag.Duration("duration", time.Hour, "sample: stop after so long, or at a signal")
	start := pflag.Time("start", time.Time{}, []string{time.RFC3339}, "report: when the load began, in RFC 3339 (default the first sample). The timeline then has the warm-up too")
	from := pflag.Duration("from", 0, "report: begin so long after the start")
	to := pflag.Duration("to", 0, "report: end then (default the last sample)")
	row := pflag.Duration("row", 10*time.Second, "report: the time in each row of the timeline")
	series := pflag.StringArray("series", []string{"process_resident_memory_bytes", "disk_free_bytes", "database_bytes", "blob_bytes", "session_bytes", "log_bytes"},
		"levels: a metric to show over time, such as verdicts_total,verdict=accepted; repeatable")
	pflag.Parse()
	rig.Main(func(ctx context.Context) error {
		switch verb, files := pflag.Arg(0), pflag.Args()[min(1, pflag.NArg()):]; {
		case verb == "sample" && len(files) == 1:
			ctx, cancel := context.WithTimeout(ctx, *duration)
			defer cancel()
			return s.run(ctx, files[0], *every)
		case verb == "report" && len(files) > 0 && *row > 0:
			return report(os.Stdout, files, *start, *from, *to, *row)
		case verb == "levels" && len(files) > 0 && *row > 0:
			return levels(os.Stdout, files, *series, *start, *from, *to, *row)
		}
		return errors.New("usage: where sample [flags] FILE, or where report|levels [flags] FILE...; --help lists the flags")
	})
}
