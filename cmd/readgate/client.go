package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/local"
)

// withClient gives cmd the flags that name a node, and has it call run with a client.
func withClient(cmd *cobra.Command, run func(ctx context.Context, client *admin.Client, args []string) error) *cobra.Command {
	defaultURL := fmt.Sprint("http://127.0.0.1:", local.DefaultPort) // the first node of "readgate up"
	f := cmd.PersistentFlags()
	url := f.String("url", "", "any node's URL (default $READGATE_URL, or "+defaultURL+")")
	token := f.String("token", "", "the token to send (default $READGATE_TOKEN, which other users cannot see)")
	tokenFile := f.String("token-file", "", "a `file` with the token to send (default $READGATE_TOKEN_FILE)")
	caFile := f.String("ca", "", "the PEM file of the authority that signed the node's certificate (default $READGATE_CA)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		for _, name := range []string{"url", "token", "token-file"} {
			// That is what an unset variable gives, and the default may be another cluster or a wider right.
			if given := f.Lookup(name); given.Changed && given.Value.String() == "" {
				return fmt.Errorf("--%s is empty; leave it out for the default", name)
			}
		}
		secret, err := chooseToken(*token, *tokenFile)
		if err != nil {
			return err
		}
		client, err := admin.New(cmp.Or(*url, os.Getenv("READGATE_URL"), defaultURL), secret, cmp.Or(*caFile, os.Getenv("READGATE_CA")))
		if err != nil {
			return err
		}
		return run(cmd.Context(), client.ForCommand(), args)
	}
	return cmd
}

// chooseToken takes the token from the flags, or else from the environment, where the token beats the file.
func chooseToken(token, file string) (string, error) {
	switch {
	case token != "" && file != "":
		return "", errors.New("give --token or --token-file, and not both")
	case token == "" && file == "":
		token, file = os.Getenv("READGATE_TOKEN"), os.Getenv("READGATE_TOKEN_FILE")
	}
	if token != "" || file == "" {
		return token, nil
	}
	return readAdminToken(file)
}
