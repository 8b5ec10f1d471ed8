package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate/internal/base/generated"
)

// connectionFlags are shared by all the commands that talk to a node, so the page lists them once.
var connectionFlags = map[string]bool{"url": true, "token": true, "token-file": true, "ca": true}

func TestTheReferenceIsCurrent(t *testing.T) {
	root := rootCommand()
	var page strings.Builder
	page.WriteString("# Commands\n\nThis page is generated from `readgate --help`. [The routes](routes.md) that the commands use have a page of their own.\n\n")
	page.WriteString("Every command that talks to a node takes these flags:\n")
	get, _, err := root.Find([]string{"get"})
	if err != nil {
		t.Fatal(err)
	}
	writeFlags(&page, get, true)
	for _, command := range root.Commands() {
		writeCommand(&page, command)
	}
	everywhere := strings.ReplaceAll(page.String(), "(default "+defaultNoteDir+")", "(default /dev/shm, or /tmp on macOS)")
	generated.Check(t, "../../docs/reference/commands.md", everywhere)
}

func writeCommand(page *strings.Builder, command *cobra.Command) {
	if !command.IsAvailableCommand() {
		return
	}
	fmt.Fprintf(page, "\n## %s\n\n%s.\n", command.CommandPath(), command.Short)
	if command.Name() == "completion" {
		return // its subcommands are cobra's, one for each shell
	}
	if !command.HasAvailableSubCommands() {
		fmt.Fprintf(page, "\n    %s\n", strings.TrimSuffix(command.UseLine(), " [flags]"))
	}
	writeFlags(page, command, false)
	for _, sub := range command.Commands() {
		writeCommand(page, sub)
	}
}

func writeFlags(page *strings.Builder, command *cobra.Command, connection bool) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	command.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if connectionFlags[f.Name] == connection {
			flags.AddFlag(f)
		}
	})
	if flags.HasAvailableFlags() {
		fmt.Fprintf(page, "\n```\n%s```\n", flags.FlagUsages())
	}
}
