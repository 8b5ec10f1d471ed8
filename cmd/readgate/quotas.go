package main

import (
	"context"
	"fmt"
	"net/http"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/server/operator"
)

func quotasCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "quotas",
		Short:   "Show each quota, and how much of a folder's is used",
		Example: "  readgate cluster set --quota plans/=10GiB --quota planners=200/s\n  readgate quotas",
		Args:    cobra.NoArgs,
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		var uses []operator.QuotaUse
		if err := client.Call(ctx, http.MethodGet, operator.QuotasPath, nil, &uses); err != nil {
			return err
		}
		if len(uses) == 0 {
			cmd.PrintErrln("There are none. Set some with readgate cluster set --quota.")
			return nil
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "FOR\tLIMIT\tUSED")
		for _, u := range uses {
			used := map[cluster.Measure]string{cluster.Bytes: humanize.IBytes(uint64(u.Used)), cluster.Shards: fmt.Sprint(u.Used), cluster.Rate: "see /metrics"}[u.Measure]
			if u.Partial {
				used += ", and still counting"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", plain(u.Of), u.Amount(), used)
		}
		return table.Flush()
	})
}
