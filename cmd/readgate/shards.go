package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"
	"github.com/spf13/cobra"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/operator"
)

func named(path, name string) string { return path + "?name=" + url.QueryEscape(name) }

// fetch returns a version of a shard, or the current one if version is 0, and says which it is.
func fetch(ctx context.Context, client *admin.Client, shard string, version readgate.Position) (content []byte, fetched string, err error) {
	answer, err := client.Open(ctx, http.MethodGet, fmt.Sprint(named(operator.ShardPath, shard), "&version=", version), nil, nil)
	if err != nil {
		return nil, "", err
	}
	defer answer.Body.Close()
	content, err = io.ReadAll(answer.Body)
	return content, answer.Header.Get("Shard-Version"), err
}

func getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get SHARD",
		Short:   "Print a shard",
		Long:    "Print a shard, byte for byte. This is no session's read, so do not show it to an agent.",
		Example: "  readgate get plans/q3.md\n  readgate get plans/q3.md --version 1041",
		Args:    cobra.ExactArgs(1),
	}
	version := cmd.Flags().Uint64("version", 0, "an earlier `version`, from readgate history")
	show := cmd.Flags().Bool("show-version", false, "print the version on standard error, for put --if-version")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if *version == 0 && cmd.Flags().Changed("version") {
			return errors.New("version 0 is the shard before it existed: leave --version out for the current one")
		}
		content, fetched, err := fetch(ctx, client, args[0], readgate.Position(*version))
		if err == nil && *show {
			cmd.PrintErrln(fetched)
		}
		if err == nil {
			_, err = cmd.OutOrStdout().Write(content)
		}
		return err
	})
}

func lsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ls [FOLDER]",
		Short: "List the shards beneath a folder, or all of them",
		Args:  cobra.MaximumNArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		prefix := ""
		if len(args) == 1 {
			prefix = folder(args[0])
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		return transfer.EachName(ctx, client, prefix, func(shards []string) error {
			for _, name := range shards {
				fmt.Fprintln(out, plain(name))
			}
			return out.Flush()
		})
	})
}

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history SHARD",
		Short: "List the versions of a shard that are kept, and who wrote them",
		Args:  cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		var history operator.History
		if err := client.Call(ctx, http.MethodGet, named(operator.HistoryPath, args[0]), nil, &history); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(history)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "VERSION\tTIME\tSIZE\tBY")
		for _, c := range history.Versions {
			amount := size(int64(c.Bytes))
			if c.Deleted {
				amount = "deleted"
			} else if c.Erased {
				amount = "erased"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", c.Version, moment(c.Time), amount, plain(c.By))
		}
		return table.Flush()
	})
}

func diffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "diff SHARD [FROM [TO]]",
		Short: "Show what changed between two versions of a shard",
		Long: "Show what changed between two versions of a shard. TO defaults to the current\n" +
			"version, and FROM to the one before it. Version 0 is the shard before it existed.",
		Example: "  readgate diff budget\n  readgate diff budget 1041 1187",
		Args:    cobra.RangeArgs(1, 3),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		shard := args[0]
		var history operator.History
		if err := client.Call(ctx, http.MethodGet, named(operator.HistoryPath, shard), nil, &history); err != nil {
			return err
		}
		if len(args) == 1 && len(history.Versions) == 1 && !history.Versions[0].Only {
			return fmt.Errorf("version_gone: no earlier version of %s is kept, so its last change cannot be shown; readgate get prints it whole", plain(shard))
		}
		kept := append(history.Versions, operator.Change{Version: history.Floor, Deleted: true}, operator.Change{Deleted: true}) // its absence
		versions := [2]readgate.Position{kept[1].Version, kept[0].Version}
		for i, arg := range args[1:] {
			version, err := strconv.ParseUint(arg, 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a version: take one from readgate history", arg)
			}
			versions[i] = readgate.Position(version)
		}
		var contents [2][]byte
		for i, version := range versions {
			at := slices.IndexFunc(kept, func(c operator.Change) bool { return c.Version == version })
			if at < 0 || !kept[at].Deleted {
				var err error
				if contents[i], _, err = fetch(ctx, client, shard, version); err != nil {
					return fmt.Errorf("version %d: %w", version, err)
				}
			}
		}
		_, err := io.WriteString(cmd.OutOrStdout(), unified(shard, versions, contents))
		return err
	})
}

func unified(shard string, versions [2]readgate.Position, contents [2][]byte) string {
	binary := func(content []byte) bool { return !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 }
	if slices.ContainsFunc(contents[:], binary) && !bytes.Equal(contents[0], contents[1]) {
		return fmt.Sprintf("Binary versions %d and %d of %s differ.\n", versions[0], versions[1], plain(shard))
	}
	label := func(i int) string { return fmt.Sprintf("%s\tversion %d", plain(shard), versions[i]) }
	return udiff.Unified(label(0), label(1), string(contents[0]), string(contents[1]))
}
