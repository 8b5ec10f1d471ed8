package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// aboveZero annotates a flag whose zero would be taken for its default.
const aboveZero = "above-zero"

var errZero = errors.New("it must be above 0; leave it out for the default")

// refuseMisreadings has the commands beneath cmd refuse what Cobra would take for something
// else: a wrong subcommand for a request for help, a switch's value for a subcommand, and 010 for eight.
func refuseMisreadings(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		if !child.Runnable() {
			child.Args, child.RunE = cobra.NoArgs, func(group *cobra.Command, _ []string) error {
				return errors.Join(group.Help(), fmt.Errorf("name one of the commands of %s", group.CommandPath()))
			}
		} else if child.Args != nil {
			child.Args = explainSwitches(child.Args)
		}
		child.Flags().VisitAll(func(f *pflag.Flag) {
			if kind := f.Value.Type(); kind == "duration" || strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint") {
				f.Value = amountValue{f.Value, f.Annotations[aboveZero] != nil}
			}
		})
		refuseMisreadings(child)
	}
}

// explainSwitches says where a word too many may have come from: a flag that can stand alone takes a value only after "=".
func explainSwitches(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		err := check(cmd, args)
		if err == nil || len(args) == 0 || check(cmd, args[1:]) != nil {
			return err
		}
		var switches []string
		cmd.Flags().Visit(func(f *pflag.Flag) {
			if f.NoOptDefVal != "" && strings.Trim(f.Value.String(), "[]") == f.NoOptDefVal {
				switches = append(switches, "--"+f.Name+"=VALUE")
			}
		})
		if switches == nil {
			return err
		}
		return fmt.Errorf("%q is a word too many: to give a switch a value, write %s, with no space", args[len(args)-1], strings.Join(switches, " or "))
	}
}

// An amountValue is a whole number in decimal, or a length of time. Neither is negative.
type amountValue struct {
	pflag.Value
	aboveZero bool
}

var decimal = regexp.MustCompile(`^(0|-?[1-9][0-9_]*)$`)

func (a amountValue) Set(text string) error {
	for number := range strings.SplitSeq(text, ",") { // a flag may take a list
		if a.Type() != "duration" && !decimal.MatchString(number) {
			return errors.New("write a plain decimal number, with no leading zeros")
		}
	}
	if err := a.Value.Set(text); err != nil {
		return err
	}
	switch amount := a.String(); {
	case a.aboveZero && (amount == "0" || amount == time.Duration(0).String() || amount[0] == '-'):
		return errZero
	case amount[0] == '-':
		return errors.New("it cannot be below 0")
	}
	return nil
}
