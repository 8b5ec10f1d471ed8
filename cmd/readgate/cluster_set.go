package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate/internal/base/timing"
	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/server/operator"
)

const (
	renameFlag  = "agents-have-stopped"
	renameUsage = "your word that no agent is running whose session a change of the --session- settings would rename"
)

// ruleFlags are the flags for the settings that change a verdict, and so belong to the cluster.
type ruleFlags struct{ *pflag.FlagSet }

func newRuleFlags() ruleFlags {
	f := pflag.NewFlagSet("rules", pflag.ContinueOnError)
	f.SortFlags = false
	f.Var(new(choiceOf("session", "commit")), cluster.ReadScope, "the cluster's scope: a read counts for its whole session, or until an accepted commit")
	f.Bool(cluster.Observe, false, "whether the cluster applies the commits that it would reject for their reads, and only counts them; see readgate observed")
	f.Bool(cluster.Turns, true, "whether the cluster gives the writers of a contended shard turns")
	f.Duration(cluster.Patience, timing.AnswerWithin, "how long the cluster's clients wait for an answer, and so can be held for a turn")
	f.Duration(cluster.KeyRetention, time.Hour, "how long the cluster holds the outcomes of idempotency keys")
	f.Duration(cluster.TrashRetention, cluster.DefaultTrashRetention, "how long the cluster's trash keeps what an S3 delete, rm or sync has removed")
	f.Int(cluster.MaxReads, 10_000, "the distinct reads past which the cluster prunes a session; agents may rely on 10000")
	f.StringSlice(cluster.BehindHTTPProxy, nil, "a `list` such as 10.0.9.0/24,holder:planners of the HTTP proxies' networks and the holders behind them, for whom a dropped answer can let a stale commit through; true for all, false for none")
	f.Lookup(cluster.BehindHTTPProxy).NoOptDefVal = "true"
	f.StringSlice(cluster.Parts, nil, "a `prefix` of the names of shards that agents may read in parts, or * for all; repeatable, and empty for none")
	f.StringSlice(cluster.Valid, nil, "a `prefix` whose .json, .yaml and .yml shards must stay valid, or with =json or =yaml all its shards; repeatable, and empty for none")
	f.StringArray(cluster.Merge, nil, "a `prefix=kind` of shards whose whole PUTs are merged: log, list, sections or numbers:1%; repeatable, and empty for none")
	f.StringArray(cluster.MergeID, nil, "a `prefix=pattern` for the ids that such shards' entries mention, as board.md=T[0-9]+; repeatable")
	f.StringArray(cluster.MergeStamp, nil, "a `prefix=text` for their lines that are never compared, as 'board.md=Last updated'; repeatable")
	f.StringArray(cluster.MergeDrops, nil, "a `prefix=number` of others' entries that a merge may remove, which is otherwise 0; repeatable")
	f.StringArray(cluster.Deal, nil, "a `prefix=open=>offered` that offers each reader of a list another open entry, as 'board.md=[ ]=>[offered *]'; repeatable")
	f.Bool(cluster.ShowChanges, false, "whether every rejection shows what has changed, and its receipt may come back as the first line of a body")
	f.StringSlice(cluster.QuotaRule, nil, "a `limit` for a folder, as plans/=10GiB or plans/=5000shards, or for a holder, as planners=200/s; repeatable, and empty for none")
	f.String(cluster.SessionHeader, "", "`name` of a header that also names the session, on every node")
	f.String(cluster.SessionCookie, "", "`name` of a cookie that also names the session, on every node")
	f.String(cluster.SessionQuery, "", "`name` of a query parameter that also names the session, on every node")
	f.String(cluster.SessionFrom, "request", "the `source` of the session's name where a request gives none, on every node: request (none), address or certificate")
	f.String(cluster.SessionNetworks, "", "for --session-from address: the `networks`, between commas, in which each agent has exactly one address, of its own")
	f.String(cluster.LeaderZone, "", "the `zone` in which the cluster keeps its leader while it can, or empty for any")
	f.Duration(cluster.StopGrace, cluster.DefaultStopGrace, "how long the cluster waits for a node that has stopped cleanly, before it rebuilds its partitions elsewhere")
	f.String(cluster.Groups, cluster.DefaultGroups, "the `number` of groups of nodes that store payloads in place of the leader, or auto for one to each 30 nodes from 40 on")
	return ruleFlags{f}
}

// choices returns the flags that were given.
func (f ruleFlags) choices() (cluster.Choices, error) {
	choices := cluster.Choices{}
	for name, value := range givenSettings(f.FlagSet) {
		if list, isList := value.([]string); isList && f.Lookup(name).Value.Type() == "stringArray" { // whose values may have commas
			value = strings.Join(list, "\n")
		} else if isList {
			value = strings.Join(list, ",")
		}
		choices[name] = fmt.Sprint(value)
	}
	return choices, choices.Check()
}

func clusterSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change the cluster's settings, on every node at once",
		Long: `Change the cluster's settings, on every node at once.

Those that are not given stay as they are. Agents are served meanwhile, and every
commit that is decided after the command returns is judged by the new settings.
A node whose flags or config file name another value will then refuse to start.`,
		Example: "  readgate cluster set --read-scope commit\n  readgate cluster set --turns=false --key-retention 24h",
		Args:    cobra.NoArgs,
	}
	rules := newRuleFlags()
	cmd.Flags().AddFlagSet(rules.FlagSet)
	stopped := cmd.Flags().Bool(renameFlag, false, renameUsage)
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		choices, err := rules.choices()
		if err != nil {
			return err
		}
		if len(choices) == 0 {
			return errors.New("name a setting to change, as in --read-scope commit; readgate cluster status shows them all")
		}
		var changed operator.Changed
		if err := client.Call(ctx, http.MethodPatch, fmt.Sprint(operator.SettingsPath, "?", renameFlag, "=", *stopped), choices, &changed); err != nil {
			return err
		}
		printChange(cmd.OutOrStdout(), choices, changed)
		return nil
	})
}

func printChange(out io.Writer, choices cluster.Choices, c operator.Changed) {
	for _, name := range slices.Sorted(maps.Keys(choices)) {
		before, stored := c.Before[name]
		before, after := cmp.Or(before, "empty"), cmp.Or(c.After[name], "empty")
		before, after = strings.ReplaceAll(before, "\n", " and "), strings.ReplaceAll(after, "\n", " and ")
		switch {
		case before == after:
			fmt.Fprintf(out, "%s is %s, as it was.\n", name, before)
		case stored:
			fmt.Fprintf(out, "%s is now %s; it was %s.\n", name, after, before)
		default:
			fmt.Fprintf(out, "%s is now %s.\n", name, after)
		}
	}
	if c.After[cluster.Observe] == "true" {
		fmt.Fprintln(out, observeWarning)
	}
	if after, _ := (cluster.Settings{}).With(c.After); after.Rules.Naming.From.IsAddress() && after.Rules.Naming.Networks == "" {
		fmt.Fprintln(out, "No address names a session until --session-networks lists the networks in which each agent has one address, of its own.")
	}
	if c.Before[cluster.ReadScope] != "commit" && c.After[cluster.ReadScope] == "commit" {
		fmt.Fprintln(out, "What a session has read so far still counts, until its next accepted commit or a reset.")
	}
}

// printSettings shows the rules that a cluster has stored, and the defaults that stand for the rest.
func printSettings(out io.Writer, stored cluster.Choices) {
	fmt.Fprintln(out, "\nSettings:", strings.Join(stored.Flags(), " "))
	unstored := cluster.Defaults()
	for name := range stored {
		delete(unstored, name)
	}
	if len(unstored) > 0 {
		fmt.Fprintln(out, "Not stored since the upgrade, and so at their defaults:", strings.Join(unstored.Flags(), " "))
	}
}
