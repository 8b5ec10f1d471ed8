package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/mirror"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/operator"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import DIR",
		Short: "Make a shard of each file in a directory",
		Long: `Make a shard of each file in a directory, named by its path there.

A shard that is the same is left alone. None is deleted, but those whose files
have gone are named. One that differs is replaced only if it is still the version
that was exported to the directory, or last imported from it, and its file has
not gone back, in git or otherwise, to before another's change. The file .readgate-versions there
records those versions: in git, commit it with the files. Any other shard is
named and left as it is, unless --force is given. So an import
can be run again. It takes many commits, and agents see each as it lands.`,
		Example: "  readgate import ./docs\n  readgate import ./repo --prefix code/ --exclude .git",
		Args:    cobra.ExactArgs(1),
	}
	prefix := cmd.Flags().String("prefix", "", "the `folder` to put the shards in")
	exclude := cmd.Flags().StringArray("exclude", nil, "leave out files and directories whose last name matches a `pattern`; repeatable")
	skip := cmd.Flags().Bool("skip-unfit", false, "go on without links, and files whose size or name is past the limits")
	force := cmd.Flags().Bool("force", false, "also replace shards that agents or operators have changed")
	cmd.Flags().BoolVar(force, "overwrite", false, "the same as --force")
	versions := cmd.Flags().String("versions", "", "the `file` that records the versions, if it cannot be in DIR")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		progress := newProgress(cmd.ErrOrStderr())
		tree, err := transfer.Scan(ctx, args[0], folder(*prefix), *exclude)
		if err != nil {
			return err
		}
		if printSkips(cmd, tree.Skips); len(tree.Skips) > 0 && !*skip {
			return fmt.Errorf("nothing was imported, since %s cannot be: use --exclude or --skip-unfit", count(len(tree.Skips), "file"))
		}
		record := cmp.Or(*versions, filepath.Join(args[0], transfer.BasesFile))
		bases, err := transfer.ReadBases(record)
		if err != nil {
			return err
		}
		if !*force {
			doubted, err := mirror.DropDoubted(ctx, client, args[0], folder(*prefix), record, bases)
			if err != nil {
				return fmt.Errorf("nothing was imported: %w", err)
			}
			for _, shard := range doubted {
				cmd.PrintErrf("%s: git may have put another version in its file's place\n", plain(shard))
			}
		}
		loaded, err := tree.Import(ctx, client, bases, *force, progress)
		took := progress.end()
		if err := bases.Write(record); err != nil {
			cmd.PrintErrf("The versions were not recorded, so a later import cannot update these shards. Run it again with --versions FILE. (%v)\n", err)
		}
		printLeft(cmd, loaded.Left)
		if err != nil {
			return fmt.Errorf("the import stopped after writing %s, and can be run again: %w", count(loaded.Written, "shard"), err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Imported %s (%s) in %v: %s new or changed.\n", count(tree.Shards, "file"), size(tree.Bytes), took, count(loaded.Written, "shard"))
		orphans, err := tree.Orphans(ctx, client, bases)
		if err != nil {
			return fmt.Errorf("it cannot tell whether shards remain whose files have gone: %w", err)
		}
		for _, shard := range orphans {
			cmd.PrintErrf("%s: its file has gone, but agents still read the shard: readgate rm deletes it\n", plain(shard))
		}
		if len(loaded.Left) > 0 {
			return fmt.Errorf("it left %s whose current version the files were not made from: to replace those too, add --force", count(len(loaded.Left), "shard"))
		}
		return nil
	})
}

func printLeft(cmd *cobra.Command, left []operator.Left) {
	for _, l := range left {
		verb := "written"
		if l.Deleted {
			verb = "deleted"
		}
		why := ""
		if l.FileIs != 0 {
			why = fmt.Sprintf(", since its file has gone back to version %d", l.FileIs)
		}
		cmd.PrintErrf("%s: %s by %s at version %d, and left so%s\n", plain(l.Shard), verb, plain(l.By), l.Version, why)
	}
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export DIR",
		Short: "Write each shard as a file in a new directory",
		Long: `Write each shard as a file in a directory that is new or empty.

The files show one position, however many commits land meanwhile. They have no
content types or tokens; readgate backup keeps those. The file .readgate-versions
records their versions, so that readgate import replaces no later one.`,
		Example: "  readgate export ./copy\n  readgate export ./plans --prefix plans/",
		Args:    cobra.ExactArgs(1),
	}
	prefix := cmd.Flags().String("prefix", "", "the `folder` to export, which is left out of the files' paths")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		progress := newProgress(cmd.ErrOrStderr())
		header, skips, err := transfer.Export(ctx, client, args[0], folder(*prefix), progress)
		took := progress.end()
		if err != nil {
			return err
		}
		if printSkips(cmd, skips); len(skips) > 0 {
			return fmt.Errorf("exported all but %d of %s; readgate get and readgate backup take any name", len(skips), count(header.Shards, "shard"))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Exported %s (%s) as of position %d in %v.\n", count(header.Shards, "shard"), size(header.Bytes), header.Position, took)
		return nil
	})
}

func printSkips(cmd *cobra.Command, skips []transfer.Skip) {
	for _, s := range skips {
		cmd.PrintErrf("%s: %s\n", plain(s.Name), s.Reason)
	}
}
