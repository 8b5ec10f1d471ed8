package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/replica"
	"readgate/internal/server/monitor"
)

const removalPollInterval = 250 * time.Millisecond

const statusPath = "/v1/cluster"

func fetchStatus(ctx context.Context, client *admin.Client) (s node.Status, err error) {
	err = client.Call(ctx, http.MethodGet, statusPath, nil, &s)
	return s, err
}

func clusterStatusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Use: "status", Short: "Show the nodes, what each holds, and the cluster's settings", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		s, err := fetchStatus(ctx, client)
		if err != nil {
			return err
		}
		if asJSON { // a script that waits for the end of a purge must see every node
			s.Reasons = append(s.Reasons, onlyWiping(askOthers(ctx, client, new(s)))...)
			return json.NewEncoder(cmd.OutOrStdout()).Encode(s)
		}
		printObserving(ctx, cmd.OutOrStdout(), client, &s)
		reasons := askOthers(ctx, client, &s)
		return printStatus(cmd.OutOrStdout(), &s, reasons)
	})
}

// askOthers returns what the other nodes say is wrong with them, as far as they can be asked.
// It also lowers the reach of the status's history and record to the shortest of theirs.
func askOthers(ctx context.Context, client *admin.Client, s *node.Status) (reasons node.Reasons) {
	if s.Leader == cluster.NoNode { // which is then the one other thing to say
		defer func() { reasons = onlyWiping(reasons) }()
	}
	var overview struct {
		Nodes      []monitor.Node
		Partitions []monitor.Partition
	}
	if err := client.Call(ctx, http.MethodGet, "/dashboard/overview?seconds=0", nil, &overview); err != nil {
		return node.Reasons{{Text: fmt.Sprintf("The other nodes could not be asked how they are (%v).", err)}}
	}
	var needed []cluster.NodeID
	for _, n := range overview.Nodes {
		if n.Needed {
			needed = append(needed, n.ID)
		}
		if n.ID != s.Node {
			reasons = append(reasons, n.Reasons...)
		} else if !s.Reasons.Has(node.Wiping) { // the overview has had longer to look for a purge
			reasons = append(reasons, onlyWiping(n.Reasons)...)
		}
		if n.Usage != nil {
			s.Usage.History = shorterReach(s.Usage.History, n.Usage.History)
		}
		if n.Usage != nil && n.Usage.Record.Since > s.Usage.Record.Since {
			s.Usage.Record = n.Usage.Record
		}
	}
	if !reasons.Has(node.PartitionsDown) && !s.Reasons.Has(node.PartitionsDown) { // which a node says only once the leader has missed their replicas
		reasons = append(reasons, describeDown(overview.Partitions)...)
	}
	if needed != nil && len(overview.Nodes) > 1 {
		reasons = append(reasons, node.Reason{Text: fmt.Sprintf("The nodes %v cannot be spared: without any one of them, the sequencer or some partitions have no majority.", needed)})
	}
	return reasons
}

func onlyWiping(reasons node.Reasons) node.Reasons {
	return slices.DeleteFunc(reasons, func(r node.Reason) bool { return r.Code != node.Wiping })
}

func describeDown(partitions []monitor.Partition) node.Reasons {
	down := slices.DeleteFunc(slices.Clone(partitions), func(p monitor.Partition) bool { return p.Health != monitor.NoMajority })
	if len(down) == 0 {
		return nil
	}
	return node.Reasons{{Code: node.PartitionsDown, Text: fmt.Sprintf(
		"%d of %d partitions have no majority that answers, so requests that need them may get 503: start the nodes that are down.", len(down), len(partitions))}}
}

// shorterReach returns the shorter of two reaches, with the gaps of both.
func shorterReach(a, b replica.Reach) replica.Reach {
	if !b.Whole && (a.Whole || b.Seconds < a.Seconds) {
		a, b = b, a
	}
	a.Away, a.Lost, a.LimitedBy = a.Away || b.Away, a.Lost || b.Lost, cmp.Or(a.LimitedBy, b.LimitedBy) // only the node that moved a horizon knows why
	return a
}

func printStatus(out io.Writer, s *node.Status, ofOthers node.Reasons) error {
	reasons := slices.Concat(s.Reasons, ofOthers)
	switch {
	case s.Waiting != nil && len(s.Nodes) == 0:
		_, err := fmt.Fprintf(out, "Not serving. %s\n", s.Waiting.Reason)
		return err
	case s.Waiting != nil:
		fmt.Fprintf(out, "Not serving. %s\n\n", s.Waiting.Reason)
	case len(s.Nodes) == 0:
		_, err := fmt.Fprintf(out, "Node %d has not found its cluster. Its log says which nodes it cannot reach. If the cluster is new, run: readgate cluster found\n", s.Node)
		return err
	case s.Leader == cluster.NoNode:
		fmt.Fprintf(out, "Node %d hears no leader. This is the last that it knew.\n\n", s.Node)
	case s.Restoring:
		fmt.Fprint(out, "Not serving yet: waiting for readgate restore.\n\n")
	case reasons.Has(node.LogFull):
		fmt.Fprint(out, "Not serving: the log is full.\n\n")
	case len(s.Reasons.With(node.Unserving)) > 0:
		fmt.Fprintf(out, "Node %d is not serving as it should, at position %d.\n\n", s.Node, s.Position)
	case reasons.Has(node.OutOfRoom):
		fmt.Fprint(out, "Not serving commits: a disk that the cluster needs is about to fill.\n\n")
	case reasons.Has(node.PartitionsDown) && !s.Quarantine:
		fmt.Fprintf(out, "Only partly serving, at position %d: some partitions are down.\n\n", s.Position)
	case s.Quarantine:
		fmt.Fprintf(out, "Serving at position %d, in quarantine since a restore, or a vouch that may have lost reads: see readgate lift-quarantine.\n\n", s.Position)
	default:
		fmt.Fprintf(out, "Serving at position %d, with %d replicas and %d partitions moving.\n\n", s.Position, s.Replicas, s.Moving)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tSEQUENCER\tPARTITIONS\tZONE\tADDRESS\tURL\tVERSION")
	for _, m := range s.Nodes {
		state, role := "up", "-"
		switch {
		case s.Leader == cluster.NoNode:
			state = "unknown"
		case !m.Up && m.Stopping:
			state = "down, stopped cleanly"
		case m.Slow: // its heartbeats may be so far apart that it is silent between them
			state = "slow"
		case !m.Up:
			state = "down"
		}
		if m.Drained {
			state += ", drained"
		}
		if m.Leaving {
			state += ", leaving"
		}
		if m.ID == s.Leader {
			role = "leader"
		} else if m.Sequencer {
			role = "member"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\t%s\t%s\t%s\n", m.ID, state, role, m.Partitions, cmp.Or(m.Zone, "-"), m.Address, m.URL, showVersion(m.Version))
	}
	printGroups(table, s)
	err := table.Flush()
	printVersion(out, s)
	printReasons(out, reasons)
	printHistory(out, s, reasons)
	printRecord(out, s.Usage.Record)
	printSettings(out, s.Settings)
	return err
}

// printHistory says which old versions can be read, as far as the nodes know.
func printHistory(out io.Writer, s *node.Status, reasons node.Reasons) {
	reach, awaited := s.Usage.History, describeLastHolders(s)
	switch {
	case !reach.Whole:
		printReach(out, reach)
	case awaited == "" && !reach.Away && !reach.Lost && !reasons.Has(node.CatchingUp, node.PartitionLost):
		fmt.Fprintln(out, "\nEvery old version is kept.")
	default:
		fmt.Fprintln(out)
	}
	if reach.Lost {
		fmt.Fprintln(out, "Some old versions that histories list are on no replica any more.")
	}
	if awaited != "" {
		fmt.Fprintln(out, awaited)
	} else if reach.Away {
		fmt.Fprintln(out, "Some old versions may be only on a node that is down.")
	}
}

// describeLastHolders returns sentences on the nodes that are down and may have the only copies of bodies, or "".
func describeLastHolders(s *node.Status) string {
	var ids []cluster.NodeID
	for _, m := range s.Nodes {
		if m.LastHolder {
			ids = append(ids, m.ID)
		}
	}
	if ids == nil {
		return ""
	}
	return fmt.Sprintf("Some content may be only on the nodes %v, which are down, and removals wait for it. Start them. For each that is lost for good, run readgate cluster give-up-versions NODE, "+
		"which gives up the old versions that only it has. Then use readgate rm on any shard that the logs say no replica has.", ids)
}

// printReach says how far back changes can be undone.
func printReach(out io.Writer, reach replica.Reach) {
	fmt.Fprintf(out, "\nOld versions reach back %v.%s\n", time.Duration(reach.Seconds)*time.Second, map[replica.HistoryLimit]string{
		replica.LimitedByBudget: " To reach --history-retention, raise --history-budget.",
		replica.LimitedByDisk:   " To reach --history-retention, add disk.",
		replica.LimitedByMemory: " To reach --history-retention, raise --memory.",
	}[reach.LimitedBy])
}

// printRecord says how far back the record of commits goes.
func printRecord(out io.Writer, u replica.RecordUsage) {
	if u.Since == 0 {
		fmt.Fprintln(out, "The record has every commit.")
		return
	}
	fmt.Fprintf(out, "The record of commits reaches back %v, to position %d.\n", time.Duration(u.Seconds)*time.Second, u.Since)
}

// printGroups adds a table of the groups, if there are any.
func printGroups(table io.Writer, s *node.Status) {
	if len(s.Groups) > 0 {
		fmt.Fprintln(table, "\nGROUP\tHOLDERS\tSTATE")
	}
	list := func(ids []cluster.NodeID) string {
		return strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(ids))), "[]")
	}
	for _, g := range s.Groups {
		state := "open"
		if g.Closed {
			state = "closing"
		}
		for _, m := range s.Nodes {
			if !m.Up && slices.Contains(g.Holders, m.ID) {
				state += fmt.Sprintf(", node %d is down", m.ID)
			}
		}
		if g.Next != nil {
			state += ", moving to " + list(g.Next)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\n", g.ID, list(g.Holders), state)
	}
}

// printReasons prints each once, and leaves out those that have a headline of their own.
func printReasons(out io.Writer, reasons node.Reasons) {
	var lines []string
	for i, r := range reasons {
		if r.Code == node.WitnessDown && reasons[:i].Has(r.Code) { // every node that serves agents has much the same to say
			continue
		}
		if !slices.Contains(lines, r.Text) && !slices.Contains([]node.ReasonCode{node.AwaitsRestore, node.InQuarantine}, r.Code) {
			lines = append(lines, r.Text)
		}
	}
	if len(lines) > 0 {
		fmt.Fprintf(out, "\n%s\n", strings.Join(lines, "\n"))
	}
}

func clusterRemoveCommand() *cobra.Command {
	var noWait bool
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Move everything off a node and forget it",
		Long: `Move everything off a node and forget it, while agents are served.

The node may be up or lost for good. If it is up, leave it running: it stops by
itself at the end. If it is down and alone has some versions, the removal waits
until you start it, or run readgate cluster give-up-versions.
Its number and its key cannot be used again.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the removal has begun")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if err := client.Call(ctx, http.MethodDelete, fmt.Sprint("/v1/cluster/nodes/", id), nil, nil); err != nil || noWait {
			return err
		}
		if err := awaitRemoval(ctx, client, id, cmd.ErrOrStderr()); err != nil {
			return fmt.Errorf("the removal goes on, but cannot be followed: %w", err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Node %d has been removed. It stops by itself, and its data can be deleted.\n", id)
		return err
	})
}

func parseNodeID(arg string) (cluster.NodeID, error) {
	id, err := strconv.ParseUint(arg, 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%q is not a node's number: take one from readgate cluster status", arg)
	}
	return cluster.NodeID(id), nil
}

func awaitRemoval(ctx context.Context, client *admin.Client, id cluster.NodeID, progress io.Writer) error {
	for lines := (progressLines{out: progress}); ; time.Sleep(removalPollInterval) {
		s, err := fetchStatus(ctx, client)
		if err != nil {
			return err
		}
		switch i := slices.IndexFunc(s.Nodes, func(m node.Summary) bool { return m.ID == id }); {
		case i < 0 && len(s.Nodes) > 0:
			return nil
		case i >= 0:
			lines.show(strings.TrimSpace(fmt.Sprintf("Node %d holds %d partitions. %s", id, s.Nodes[i].Partitions, obstacleToRemoval(&s))), time.Now())
		}
	}
}
