package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/operator"
)

func clusterDrainCommand() *cobra.Command {
	var undo, noWait bool
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all work off a node that stays in the cluster, or undo that",
		Long: `Move all work off a node that stays in the cluster, or undo that.

Its /routez fails, so that balancers send it no agents, and its lead, vote, groups
and partitions go to other nodes. It can then be down for any time, and the cluster
has every copy that it should. It stays drained through restarts, until --undo.

A quick restart needs no drain: see --stop-grace of readgate cluster set.`,
		Example: "  readgate cluster drain 4\n  readgate cluster drain 4 --undo",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "give the node work again")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the drain has begun")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		method, outcome := http.MethodPut, "is being drained."
		if undo {
			method, outcome = http.MethodDelete, "takes work again."
		}
		if err := client.Call(ctx, method, fmt.Sprint(operator.DrainPath, "?node=", id), nil, nil); err != nil {
			return err
		}
		if !undo && !noWait {
			if outcome, err = awaitDrain(ctx, client, id, cmd.ErrOrStderr()); err != nil {
				return err
			}
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "Node", id, outcome)
		return err
	})
}

// awaitDrain waits until a node has given up all the work that it can, and returns the end of a sentence about it.
func awaitDrain(ctx context.Context, client *admin.Client, id cluster.NodeID, progress io.Writer) (string, error) {
	for lines := (progressLines{out: progress}); ; time.Sleep(removalPollInterval) {
		s, err := fetchStatus(ctx, client)
		if err != nil {
			return "", fmt.Errorf("the drain goes on, but cannot be followed: %w", err)
		}
		var own node.Summary
		others := 0
		for _, m := range s.Nodes {
			if m.ID == id {
				own = m
			} else if m.Up && !m.Leaving && !m.Drained {
				others++
			}
		}
		work := workOf(&s, own)
		switch {
		case s.Leader == cluster.NoNode:
			lines.show("The cluster has no leader.", time.Now())
		case !own.Drained:
			return "", fmt.Errorf("node %d has been removed, or its drain has been undone", id)
		case work == "":
			return "is drained, and can be stopped.", nil
		case others == 0, others < s.Replicas && s.Leader != id:
			return fmt.Sprintf("keeps %s, since too few other nodes are up and undrained. While it is stopped, the cluster has one copy fewer.", work), nil
		default:
			lines.show(fmt.Sprintf("Node %d has %s.", id, work), time.Now())
		}
	}
}

// workOf lists what a node does for the cluster.
func workOf(s *node.Status, m node.Summary) string {
	var work []string
	if s.Leader == m.ID {
		work = append(work, "the lead")
	} else if m.Sequencer {
		work = append(work, "a vote")
	}
	for _, g := range s.Groups {
		if slices.Contains(g.Holders, m.ID) {
			work = append(work, fmt.Sprint("group ", g.ID))
		}
	}
	if m.Partitions > 0 {
		work = append(work, fmt.Sprint(m.Partitions, " partitions"))
	}
	return strings.Join(work, " and ")
}
