package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"readgate/internal/verify/check"
)

func checkCommand() *cobra.Command {
	options := check.Options{Doubt: check.LongestStall}
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check the clients' record of a run against the promises",
		Long: `Check reads the history files of one run, one from each machine that sent requests,
and checks every answer against the five promises and the read rules.
It prints each kind of violation with the requests that prove it, and then exits with 1.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			report, err := check.Files(cmd.Context(), paths, options)
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), report)
			if !report.OK() {
				return errors.New("the history breaks the contract")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&options.Strict, "strict", false,
		"for runs without faults: a rejection that overlooks an answered GET, or that the session's own parallel commit caused, is a violation, not merely needless")
	return cmd
}
