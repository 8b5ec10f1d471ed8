package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/local"
)

// clientFlags gives cmd and its subcommands the flags that name a node. The
// function that it returns makes the client, once they have been parsed.
func clientFlags(cmd *cobra.Command) func() (*admin.Client, error) {
	defaultURL := fmt.Sprint("http://127.0.0.1:", local.DefaultPort) // the first node of "readgate up"
	f := cmd.PersistentFlags()
	url := f.String("url", "", "any node's URL (default $READGATE_URL, or "+defaultURL+")")
	token := f.String("token", "", "the token to send (default $READGATE_TOKEN, which other users cannot see)")
	caFile := f.String("ca", "", "the PEM file of the authority that signed the node's certificate (default $READGATE_CA)")
	return func() (*admin.Client, error) {
		for _, name := range []string{"url", "token"} {
			// That is what an unset variable gives, and the default may be another cluster or a wider right.
			if given := f.Lookup(name); given.Changed && given.Value.String() == "" {
				return nil, fmt.Errorf("--%s is empty; leave it out for the default", name)
			}
		}
		return admin.New(
			cmp.Or(*url, os.Getenv("READGATE_URL"), defaultURL),
			cmp.Or(*token, os.Getenv("READGATE_TOKEN")),
			cmp.Or(*caFile, os.Getenv("READGATE_CA")),
		)
	}
}
