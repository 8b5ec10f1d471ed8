package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/adminapi"
)

const epochsPath = "/v1/admin/epochs"

func epochCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "epoch",
		Short: "Free the disk that is kept for agents which have stopped",
		Long: "Free the disk that is kept for agents which have stopped.\n\n" +
			"A cluster remembers every session's name and every key for as long as their agents may come back.\n" +
			"Each holder of tokens is in an epoch. Retiring that ends its tokens, and drops those memories.",
	}
	cmd.AddCommand(epochListCommand(), epochBeginCommand(), epochRetireCommand())
	return cmd
}

func epochListCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the epochs that are in use",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		var list adminapi.EpochList
		if err := client.Call(ctx, http.MethodGet, epochsPath, nil, &list); err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(list)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "EPOCH\tTOKENS\tHOLDERS")
		for _, e := range list.Epochs {
			if e.Common {
				e.Holders = append(e.Holders, "(any other)")
			}
			fmt.Fprintf(table, "%d\t%d\t%s\n", e.Number, e.Tokens, strings.Join(e.Holders, ", "))
		}
		return table.Flush()
	})
}

func epochBeginCommand() *cobra.Command {
	var stopped bool
	cmd := &cobra.Command{
		Use:   "begin HOLDER...",
		Short: "Give new holders an epoch of their own, and print its number",
		Long: "Give new holders an epoch of their own, and print its number.\n\n" +
			"They can then be retired while other agents run. Do this before you issue their first token.\n" +
			"An agent that has used an earlier one would lose its reads and keys. So a holder that has had a token,\n" +
			"or of which the cluster cannot tell, as after an upgrade from version 7, needs --agents-have-stopped.",
		Example: "  readgate epoch begin planners-even\n  readgate token issue planners-even --read / --write plans/",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&stopped, "agents-have-stopped", false, "your word that no agent is running which has used an earlier token of theirs")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, holders []string) error {
		epoch := adminapi.NewEpoch{Holders: holders, AgentsHaveStopped: stopped}
		if err := client.Call(ctx, http.MethodPost, epochsPath, epoch, &epoch); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), epoch.Number)
		return err
	})
}

func epochRetireCommand() *cobra.Command {
	var stopped bool
	cmd := &cobra.Command{
		Use:   "retire NUMBER --agents-have-stopped",
		Short: "End an epoch's tokens for ever, and drop its tombstones",
		Long: "End an epoch's tokens for ever, and drop its tombstones.\n\n" +
			"Its holders move to a new epoch, in which all sessions are empty and all keys unused.\n" +
			"So give the tokens that you issue them next only to agents that remember nothing.",
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&stopped, "agents-have-stopped", false, "your word that none of its agents will go on from what it remembers")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if !stopped {
			return errors.New("this cannot be undone: stop the agents of the holders that readgate epoch list shows for it, and add --agents-have-stopped")
		}
		if err := client.Call(ctx, http.MethodDelete, epochsPath+"/"+url.PathEscape(args[0]), nil, nil); err != nil {
			return err
		}
		cmd.PrintErrln("Retired. Every node refuses its tokens, and its tombstones will go within a minute.")
		return nil
	})
}
