package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/access"
)

func tokenTrustCommand() *cobra.Command {
	var claims []string
	var caFile string
	trust := access.Trust{Claims: map[string]string{}}
	cmd := &cobra.Command{
		Use:   "trust HOLDER",
		Short: "Accept an OIDC issuer's JWTs as a holder's tokens",
		Long: "Accept an OIDC issuer's JWTs as a holder's tokens.\n\n" +
			"The nodes fetch the issuer's keys. The trust is listed and revoked like a token.\n" +
			"Two holders' trusts of one issuer must differ in sub, azp or client_id.",
		Example: "  readgate token trust planners --issuer https://login.example --audience readgate --claim groups=planners --write plans/",
		Args:    cobra.ExactArgs(1),
	}
	granted := grantFlags(cmd)
	f := cmd.Flags()
	f.StringVar(&trust.Issuer, "issuer", "", "the issuer's `URL`, exactly as its JWTs have it in iss")
	f.StringVar(&trust.Audience, "audience", "", "what the JWTs must have in aud")
	f.StringArrayVar(&claims, "claim", nil, "a `name=value` that they must have, where a last * matches any ending; repeatable")
	f.StringVar(&caFile, "issuer-ca", "", "the PEM `file` of the authority that signed the issuer's certificate (default: the nodes' hosts' authorities)")
	_ = cmd.MarkFlagRequired("issuer")
	_ = cmd.MarkFlagRequired("audience")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		grant, err := granted(args[0])
		if err != nil {
			return err
		}
		for _, claim := range claims {
			name, value, _ := strings.Cut(claim, "=")
			if _, twice := trust.Claims[name]; twice {
				return fmt.Errorf("--claim names %q twice: run this once for each value", name)
			}
			trust.Claims[name] = value
		}
		if cmd.Flags().Changed("issuer-ca") {
			ca, err := os.ReadFile(caFile)
			if err != nil {
				return err
			}
			if trust.CA = string(ca); trust.CA == "" { // which would mean the hosts' authorities
				return fmt.Errorf("--issuer-ca names %s, which is empty", caFile)
			}
		}
		asked := struct {
			access.Grant
			Trust access.Trust `json:"trust"`
		}{grant, trust}
		var token access.Token
		if err := client.Call(ctx, http.MethodPost, tokensPath, asked, &token); err != nil {
			return err
		}
		cmd.PrintErrf("Issued token %s to %s: %s.\n", token.ID, token.Holder, rights(&token))
		return nil
	})
}
