package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/server/operator"
)

func changesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes [FOLDER]",
		Short: "List the accepted commits in their order, or follow them",
		Long: `List the accepted commits in their order, with a line for each shard that one wrote.

--since and --until take a position, a time, or an age such as 10m. Without --since
it lists all that the cluster has on record, or with --follow begins at the present.
If its node fails it goes on with another, and misses or repeats nothing.`,
		Example: "  readgate changes --session planners/task-17 --since 2h\n  readgate changes plans/ --follow --json",
		Args:    cobra.MaximumNArgs(1),
	}
	var since, until pointValue
	f := cmd.Flags()
	f.Var(&since, "since", "list the commits after this position, or from this time")
	f.Var(&until, "until", "list the commits through this position, or before this time")
	session := f.String("session", "", "list only the commits of the session with this `name`, or of holder/*")
	follow := f.BoolP("follow", "f", false, "keep listing commits as they are made")
	asJSON := f.Bool("json", false, "print a line of JSON for each commit")
	cmd.MarkFlagsMutuallyExclusive("follow", "until")
	return withRoamer(cmd, func(ctx context.Context, nodes *roamer, args []string) error {
		if *follow && since == "" {
			since = "now"
		}
		query := url.Values{"since": {string(since)}, "until": {string(until)}, "session": {*session}, "prefix": {folder(strings.Join(args, ""))}}
		out := bufio.NewWriter(cmd.OutOrStdout())
		return eachChange(ctx, nodes, query, *follow, func(commits []operator.Commit) error {
			for i := range commits {
				if *asJSON {
					_ = json.NewEncoder(out).Encode(&commits[i]) // Flush has the error
				} else {
					printCommit(out, &commits[i])
				}
			}
			return out.Flush()
		})
	})
}

// eachChange visits the pages of a query in turn, up to its end or the present, or for ever.
func eachChange(ctx context.Context, nodes *roamer, query url.Values, follow bool, visit func([]operator.Commit) error) error {
	query.Set("limit", "10000")
	for {
		var page operator.Changes
		if err := nodes.call(ctx, http.MethodGet, operator.ChangesPath+"?"+query.Encode(), &page); err != nil {
			return err
		}
		if err := visit(page.Commits); err != nil || !page.More && !follow {
			return err
		}
		// The first request does not wait: if its node failed meanwhile, the next would take "now" for a later moment.
		if query.Set("since", fmt.Sprint(page.Next)); follow {
			query.Set("wait", "true")
		}
		_ = nodes.learn(ctx) // the next page shows whether any node is left
	}
}

func printCommit(out io.Writer, c *operator.Commit) {
	for _, w := range c.Writes {
		fmt.Fprintf(out, "%d  %s  %s  %s  %s\n", c.Position, moment(c.Time), plain(c.Session), verbOf(w), plain(w.Shard))
	}
}

func verbOf(w operator.Write) string {
	switch {
	case w.Deleted:
		return "deleted"
	case w.Created:
		return "created"
	}
	return "changed"
}

// A pointValue is a flag that names a point in the order of commits, as the node takes one.
type pointValue string

func (p *pointValue) String() string { return string(*p) }
func (p *pointValue) Type() string   { return "when" }

func (p *pointValue) Set(text string) error {
	bare := strings.ToLower(strings.TrimSpace(text))
	if _, err := strconv.ParseUint(bare, 10, 53); err == nil || bare == "now" {
		*p = pointValue(bare)
		return nil
	}
	t, err := parseMoment(text, time.Now())
	*p = pointValue(t.UTC().Format(time.RFC3339Nano))
	return err
}
