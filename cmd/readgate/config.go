package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentPrefix = "READGATE_"

// version is set by the linker in a release.
var version string

func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

// configurable lets each of cmd's flags also come from the environment or, failing
// that, from a file.
func configurable(cmd *cobra.Command) *cobra.Command {
	var file pathValue
	cmd.Flags().Var(&file, "config", "TOML `file` whose keys are these flags' names")
	cmd.Long += "\n\nA flag that is not given is taken from the environment (--log-level from\nREADGATE_LOG_LEVEL), or else from the --config file."
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := fillFromEnvironment(cmd.Flags()); err != nil || file == "" {
			return err
		}
		if err := fillFromFile(cmd.Flags(), string(file)); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		return nil
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if choice, ok := f.Value.(*choiceValue); ok {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(f.Name, cobra.FixedCompletions(choice.names, cobra.ShellCompDirectiveNoFileComp)))
		}
	})
	return cmd
}

func fillFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}

func fillFromFile(flags *pflag.FlagSet, path string) error {
	var settings map[string]any
	if _, err := toml.DecodeFile(path, &settings); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		f := flags.Lookup(key)
		if f == nil {
			return fmt.Errorf("%q is not one of this command's flags", key)
		}
		if f.Changed {
			continue
		}
		values, isList := settings[key].([]any)
		if !isList {
			values = []any{settings[key]}
		}
		_, takesList := f.Value.(pflag.SliceValue)
		if _, isTable := settings[key].(map[string]any); isTable || isList && !takesList {
			return fmt.Errorf("%q takes one value", key)
		}
		for _, value := range values {
			text := fmt.Sprint(value)
			if _, isPath := f.Value.(*pathValue); isPath && text != "" && !filepath.IsAbs(text) {
				text = filepath.Join(filepath.Dir(path), text)
			}
			if err := flags.Set(key, text); err != nil {
				return err
			}
		}
	}
	return nil
}

// givenSettings returns the flags that have been set, as a config file has them.
func givenSettings(flags *pflag.FlagSet) map[string]any {
	settings := map[string]any{}
	flags.VisitAll(func(f *pflag.Flag) {
		if list, isList := f.Value.(pflag.SliceValue); f.Changed && isList {
			settings[f.Name] = list.GetSlice()
		} else if f.Changed {
			settings[f.Name] = f.Value.String()
		}
	})
	return settings
}

// givenArguments returns the same as arguments for another process.
func givenArguments(flags *pflag.FlagSet) (args []string) {
	settings := givenSettings(flags)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if list, isList := settings[name].([]string); isList {
			settings[name] = strings.Join(list, ",")
		}
		args = append(args, fmt.Sprintf("--%s=%s", name, settings[name]))
	}
	return args
}

// A pathValue is made absolute, so that it means the same to another process.
type pathValue string

func (p *pathValue) String() string { return string(*p) }
func (*pathValue) Type() string     { return "path" }

func (p *pathValue) Set(text string) error {
	if text == "" {
		return errors.New("the path is empty")
	}
	path, err := filepath.Abs(text)
	*p = pathValue(path)
	return err
}

// A sizeValue is a number of bytes, written as 512MiB or 2GB.
type sizeValue int64

func (*sizeValue) Type() string { return "size" }

// String is exact, since other processes are given it.
func (s *sizeValue) String() string {
	if *s > 0 && *s%humanize.MiByte == 0 {
		return fmt.Sprintf("%dMiB", *s/humanize.MiByte)
	}
	return fmt.Sprint(int64(*s))
}

func (s *sizeValue) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	switch {
	case err != nil || int64(bytes) < 0 || strings.Contains(text, ","): // a comma is a decimal point to some, and to the parser nothing
		return fmt.Errorf("%q is not a size, such as 512MiB or 1.5GiB", text)
	case bytes == 0:
		return errZero
	}
	*s = sizeValue(bytes)
	return nil
}

// A choiceValue is one of some names, the first by default.
type choiceValue struct {
	names []string
	name  string
}

func choiceOf(names ...string) choiceValue { return choiceValue{names: names} }

func (c *choiceValue) String() string { return cmp.Or(c.name, c.names[0]) }
func (c *choiceValue) Type() string   { return strings.Join(c.names, "|") }

func (c *choiceValue) Set(text string) error {
	if c.name = strings.ToLower(text); !slices.Contains(c.names, c.name) {
		return fmt.Errorf("choose one of %s", strings.Join(c.names, ", "))
	}
	return nil
}
