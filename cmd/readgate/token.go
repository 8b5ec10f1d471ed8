package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"readgate/internal/base/textfile"
	"readgate/internal/cli/admin"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
)

const tokensPath = "/v1/admin/tokens"

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Issue, list and revoke tokens"}
	cmd.AddCommand(tokenIssueCommand(), tokenTrustCommand(), tokenListCommand(), tokenRevokeCommand(), tokenResumeCommand(), tokenRetireCommand())
	return cmd
}

func tokenIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue HOLDER",
		Short: "Issue a token and print its secret, which is shown only this once",
		Long: "Issue a token and print its secret, which is shown only this once.\n\n" +
			"Sessions belong to the holder. Tokens with the same holder share them; others cannot reach them.",
		Example: "  readgate token issue planners --read / --write plans/\n" +
			"  readgate token issue planners --reset    # for their launcher",
		Args: cobra.ExactArgs(1),
	}
	granted := grantFlags(cmd)
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		grant, err := granted(args[0])
		if err != nil {
			return err
		}
		var issued adminapi.IssuedToken
		if err := client.Call(ctx, http.MethodPost, tokensPath, grant, &issued); err != nil {
			return err
		}
		cmd.PrintErrf("Issued token %s to %s: %s.\n", issued.ID, issued.Holder, rights(&issued.Token))
		_, err = fmt.Fprintln(cmd.OutOrStdout(), issued.Secret)
		return err
	})
}

// grantFlags adds the flags that say what a token allows.
func grantFlags(cmd *cobra.Command) func(holder string) (access.Grant, error) {
	var grant access.Grant
	var expires string
	f := cmd.Flags()
	f.StringArrayVar(&grant.Read, "read", nil, "a `folder` that it may read, such as plans/, or / for all; repeatable")
	f.StringArrayVar(&grant.Write, "write", nil, "a `folder` that it may read and write; repeatable")
	f.StringVar(&grant.Session, "session", "", "the one session that it is for, so that requests need not name it")
	f.StringVar(&grant.Scope, "read-scope", "", "session or commit (default: the cluster's)")
	f.StringVar(&grant.Patience, "patience", "", "the `duration` for which its clients wait for an answer, and so can be held for a turn (default: the cluster's)")
	f.BoolVar(&grant.Observe, "observe", false, "apply its commits though they would be rejected for their reads; see readgate observed")
	f.BoolVar(&grant.Reset, "reset", false, "let it reset its holder's sessions; for launchers, not agents")
	f.BoolVar(&grant.Metrics, "metrics", false, "let it read /metrics")
	f.StringVar(&expires, "expires", "", "`when` it stops working: after 90m, 12h or 30d, or at 2030-01-31 or an RFC 3339 time (default: never)")
	f.BoolVar(&grant.Admin, "admin", false, "give it every right, over tokens and the cluster too")
	return func(holder string) (_ access.Grant, err error) {
		grant.Holder = holder
		for _, name := range []string{"session", "read-scope"} {
			if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" { // as an unset variable gives
				return grant, fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
			}
		}
		if cmd.Flags().Changed("expires") {
			if grant.Expires, err = parseExpiry(expires, time.Now()); err != nil {
				return grant, err
			}
		}
		for _, folders := range [][]string{grant.Read, grant.Write} {
			for i, folder := range folders {
				// Not "" for everything: that is what an unset variable gives.
				if folder == "" {
					return grant, errors.New("a folder is empty; write / for every shard")
				}
				folders[i] = strings.TrimPrefix(folder, "/")
			}
		}
		return grant, nil
	}
}

// parseExpiry reads a length of time from now, or a moment. A date is its first moment in UTC.
func parseExpiry(text string, now time.Time) (time.Time, error) {
	now = now.UTC().Round(time.Second)
	if length, err := parseLength(text); err == nil {
		return now.Add(length), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		// The zero time would stand for no expiry at all.
		if at, err := time.Parse(layout, text); err == nil && !at.IsZero() {
			return at.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("--expires %q: give a length of time, such as 12h or 30d, or a date, such as 2030-01-31", text)
}

func tokenListCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the tokens that are in force, suspended or lately expired",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		var list adminapi.TokenList
		if err := client.Call(ctx, http.MethodGet, tokensPath, nil, &list); err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(list)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ID\tHOLDER\tISSUED\tRIGHTS")
		for _, t := range list.Tokens {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", t.ID, t.Holder, t.Issued.Format(time.RFC3339), rights(&t))
		}
		return table.Flush()
	})
}

func tokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if err := client.Call(ctx, http.MethodDelete, tokensPath+"/"+url.PathEscape(args[0]), nil, nil); err != nil {
			return err
		}
		cmd.PrintErrln("Revoked. Every node refuses it.")
		return nil
	})
}

func tokenResumeCommand() *cobra.Command {
	var asked adminapi.Resumption
	cmd := &cobra.Command{
		Use:   "resume (ID... | --all)",
		Short: "Put tokens that a restore or a vouch has suspended in force again",
		Long: "Put tokens that a restore or a vouch has suspended in force again.\n\n" +
			"A backup cannot say which of its tokens were revoked later. Revoke those again before you use --all.\n" +
			"A restored token cannot sign for S3 by itself.",
	}
	cmd.Flags().BoolVar(&asked.All, "all", false, "resume every suspended token")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, ids []string) error {
		if asked.IDs = ids; asked.All == (len(ids) > 0) {
			return errors.New("give either IDs from readgate token list, or --all")
		}
		if err := client.Call(ctx, http.MethodPost, tokensPath+"/resume", asked, nil); err != nil {
			return err
		}
		cmd.PrintErrln("Resumed.")
		return nil
	})
}

func tokenRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire FILE",
		Short: "Withdraw the first admin token that is in a file, for good",
		Long: "Withdraw the first admin token that is in a file, for good.\n\n" +
			"Give the nodes a new --admin-token-file first, and run this with the new token.\n" +
			"A host that later joins from an old cluster.secret then refuses the old token too.",
		Example: "  readgate token retire admin.token.old",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		secret, err := readAdminToken(args[0])
		if err != nil {
			return err
		}
		if err := client.Call(ctx, http.MethodPost, tokensPath+"/retire", adminapi.Retirement{Secret: secret}, nil); err != nil {
			return err
		}
		cmd.PrintErrln("Retired. It can read and change nothing, on any node.")
		return nil
	})
}

func readAdminToken(file string) (string, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(text))
	if secret == "" || !utf8.ValidString(secret) || strings.ContainsFunc(secret, unicode.IsControl) {
		return "", fmt.Errorf("%s must hold one line of text: the admin token", file)
	}
	return secret, nil
}

// rights sums up what a token allows in a line.
func rights(g *access.Token) string {
	var parts []string
	add := func(has bool, format string, args ...any) {
		if has {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	if t := g.Trust; t != nil {
		add(true, "for JWTs from %q to %q", t.Issuer, t.Audience)
		for _, name := range slices.Sorted(maps.Keys(t.Claims)) {
			add(true, "with %q", name+"="+t.Claims[name])
		}
	}
	add(g.Admin, "admin")
	for _, folder := range g.Read {
		add(true, "read %q", folder+"*")
	}
	for _, folder := range g.Write {
		add(true, "write %q", folder+"*")
	}
	add(g.Observe, "observe mode")
	add(g.Reset, "reset")
	add(g.Metrics, "metrics")
	add(g.Session != "", "session %q", g.Session)
	add(g.Epoch != 0, "epoch %d", g.Epoch)
	add(g.Scope != "", "scope %s", g.Scope)
	add(g.Patience != "", "patience %s", g.Patience)
	add(!g.Expires.IsZero(), "until %s", g.Expires.Format(time.RFC3339))
	add(g.Expired(time.Now()), "expired")
	add(g.Suspended, "suspended")
	return strings.Join(parts, ", ")
}
