package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// ifAbsent is the condition of a write that rests on no version.
const ifAbsent = "&if-version=0"

func putCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put SHARD [FILE]",
		Short: "Write a shard from a file or standard input, and print its version",
		Long: `Write a shard from a file or standard input, and print its version.

To replace a shard that exists it needs --if-version, with the version that the
new content was made from, or --force. Agents that have read the shard must read
it again before they can commit.`,
		Example: "  readgate put plans/q3.md q3.md\n  echo 'total: 100' | readgate put budget --if-version 1041",
		Args:    cobra.RangeArgs(1, 2),
	}
	contentType := cmd.Flags().String("type", "", "the content `type` (default: the shard's own, or plain text for a new one, in a charset that fits the file)")
	ifVersion := ifVersionFlag(cmd, "replace the shard if it is at this `version`; 0 if it must not exist")
	force := cmd.Flags().Bool("force", false, "replace the shard whatever it holds")
	cmd.MarkFlagsMutuallyExclusive("if-version", "force")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		in := cmd.InOrStdin()
		if len(args) == 2 && args[1] != "-" {
			f, err := os.Open(args[1])
			if err != nil {
				return err
			}
			defer f.Close()
			in = f
		}
		content, err := io.ReadAll(io.LimitReader(in, readgate.MaxShardBytes+1))
		if err != nil {
			return err
		}
		var condition string
		if !*force {
			condition = cmp.Or(ifVersion(), ifAbsent)
		}
		err = put(ctx, client, args[0], condition, *contentType, content, cmd.OutOrStdout())
		if hasCode(err, readgate.PreconditionFailed) && ifVersion() == "" && !*force {
			return fmt.Errorf("%s exists, and may hold work that you have not seen, so nothing was written: use readgate edit, "+
				"give --if-version with the version that you read (readgate get --show-version), or give --force", plain(args[0]))
		}
		return err
	})
}

// put writes content to a shard under any condition, and prints the new version.
func put(ctx context.Context, client *admin.Client, shard, condition, contentType string, content []byte, out io.Writer) error {
	send := func(condition string) error {
		return putOnce(ctx, client, named(operator.ShardPath, shard)+condition, contentType, content, out)
	}
	switch condition {
	case ifAbsent:
		return writeIf(ctx, client, shard, false, send)
	case "":
		return writePinned(ctx, client, shard, "", maxPinnedUploads, send, func(operator.Change) error { return nil })
	}
	return send(condition)
}

func putOnce(ctx context.Context, client *admin.Client, path, contentType string, content []byte, out io.Writer) error {
	answer, err := client.Once().Open(ctx, http.MethodPut, path, http.Header{"Content-Type": {contentType}}, bytes.NewReader(content))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	var written operator.Written
	if err = json.NewDecoder(answer.Body).Decode(&written); err == nil {
		_, err = fmt.Fprintln(out, written.Position)
	}
	return err
}

// hasCode reports whether an error is a node's refusal with a code.
func hasCode(err error, code readgate.Code) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == code
}
