package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
)

// extension matches the end of a shard's name by which an editor would choose its mode.
var extension = regexp.MustCompile(`\.\w{1,16}$`)

func editCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "edit SHARD",
		Short: "Change a shard in your editor, and print its new version",
		Long: `Change or create a shard in your editor: $VISUAL, $EDITOR or vi.

If anyone writes the shard meanwhile, nothing is saved. Your text is then kept
in a file, and the message says how to see what has changed.`,
		Example: "  readgate edit plans/q3.md\n  EDITOR='code --wait' readgate edit budget",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		shard := args[0]
		before, version, err := fetch(ctx, client, shard, 0)
		if hasCode(err, api.NotFound) {
			version = "0"
		} else if err != nil {
			return err
		}
		dir, err := os.MkdirTemp("", "readgate-edit-")
		if err != nil {
			return err
		}
		file := filepath.Join(dir, "shard"+extension.FindString(shard))
		if err := os.WriteFile(file, before, 0o600); err != nil {
			return errors.Join(fmt.Errorf("the editor was not started, since its file could not be written: %w", err), os.RemoveAll(dir))
		}
		after, err := runEditor(cmd, file)
		switch {
		case err != nil:
		case bytes.Equal(after, before):
			cmd.PrintErrln("Nothing was changed.")
		default:
			// The text has been seen, so it does not matter how late it was fetched.
			err = put(ctx, client.ForCommand(), shard, "&if-version="+version, "", after, cmd.OutOrStdout())
		}
		if hasCode(err, readgate.PreconditionFailed) {
			err = fmt.Errorf("%s was changed while you edited it, so nothing was saved. To see the change: readgate diff -- %s %s", plain(shard), shellQuoted(plain(shard)), version)
		}
		if _, missing := os.Stat(file); err != nil && missing != nil {
			return err // the editor has moved the file, and the folder may have its backup
		} else if err != nil {
			return fmt.Errorf("%w\nYour text is in %s", err, file)
		}
		return os.RemoveAll(dir)
	})
}

// runEditor returns what the user's editor leaves in a file.
func runEditor(cmd *cobra.Command, file string) ([]byte, error) {
	name := cmp.Or(os.Getenv("VISUAL"), os.Getenv("EDITOR"), "vi") // which may have arguments
	// The terminal's interrupt and quit keys are the editor's. They are caught and not ignored, which it would inherit.
	keys := make(chan os.Signal, 1)
	signal.Notify(keys, os.Interrupt, syscall.SIGQUIT)
	defer signal.Stop(keys)
	editor := exec.Command("sh", "-c", "trap : INT QUIT; "+name+` "$@"`, name, file)
	editor.Stdin, editor.Stdout, editor.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	if err := editor.Run(); err != nil {
		return nil, fmt.Errorf("nothing was saved, since the editor %q failed: %w", name, err)
	}
	return os.ReadFile(file)
}
