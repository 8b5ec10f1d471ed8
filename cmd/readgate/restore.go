package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/server/operator"
)

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE | PLACE",
		Short: "Load a backup into a new cluster",
		Long: `Load a backup into a new cluster, read it back, and then open the cluster to agents.

Found that cluster with --for-restore, on readgate up or readgate cluster init.
It refuses agents until the restore has finished. One that was cut short can be
run again. - is standard input.

A PLACE is the folder or s3://BUCKET/PREFIX of a continuous backup. It is restored
to its latest moment, or to that of --at or --position.`,
		Example: `  readgate up --dir new --for-restore monday.backup
  readgate restore monday.backup    # once that is ready
  readgate restore s3://backups/readgate --at '2027-01-31 09:00'`,
		Args: cobra.ExactArgs(1),
	}
	r := restoring{flags: cmd.Flags()}
	r.flags.BoolVar(&r.verifyOnly, "verify", false, "only check that the backup is whole and can be restored; needs no cluster")
	r.flags.BoolVar(&r.trustClock, "trust-clock", false, "your word that this host's clock is right, though the node's or the backup's date disagrees")
	r.flags.StringVar(&r.at, "at", "", "restore a continuous backup to a `time`, such as 2027-01-31T09:00:00Z, 10m for ten minutes ago, or latest")
	r.flags.StringVar(&r.position, "position", "", "restore a continuous backup up to and including this `position`")
	cmd.MarkFlagsMutuallyExclusive("at", "position")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		progress := newProgress(cmd.ErrOrStderr())
		if r.verifyOnly && !r.hasMoment() && continuous.IsPlace(args[0]) {
			return verifyPlace(ctx, args[0], cmd.OutOrStdout(), progress)
		}
		contents, err := r.run(ctx, client, args[0], progress)
		switch took := progress.end(); {
		case err != nil:
		case r.verifyOnly:
			fmt.Fprintf(cmd.OutOrStdout(), "Verified %s in %v.\n%s", describeBackup(contents), took, doubtsOf(contents))
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "Restored %s in %v.\n%s%s", describeBackup(contents), took, doubtsOf(contents), quarantineAdvice)
		}
		return err
	})
}

func doubtsOf(contents transfer.Contents) (paragraphs string) {
	for _, doubt := range contents.Doubts {
		paragraphs += "\n" + doubt + "\n"
	}
	if contents.Settings[cluster.Observe] == "true" {
		paragraphs += "\nThe backup's settings have observe mode on, which applies stale commits: readgate cluster set --observe=false ends it.\n"
	}
	return paragraphs
}

// restoring holds the flags of a restore.
type restoring struct {
	flags                  *pflag.FlagSet
	verifyOnly, trustClock bool
	at, position           string
}

func (r *restoring) hasMoment() bool { return r.flags.Changed("at") || r.flags.Changed("position") }

func (r *restoring) moment() (m continuous.Moment, err error) {
	switch {
	case r.flags.Changed("position"):
		position, err := strconv.ParseUint(r.position, 10, 53)
		if m.Position = readgate.Position(position); err != nil || position == 0 {
			return m, fmt.Errorf("%.40q is not a position: take one from a shard's history, or from readgate changes", r.position)
		}
	case r.flags.Changed("at") && r.at != "latest":
		m.Time, err = parseMoment(r.at, time.Now())
	}
	return m, err
}

func (r *restoring) run(ctx context.Context, client *admin.Client, backup string, progress *progress) (transfer.Contents, error) {
	switch {
	case continuous.IsPlace(backup):
	case r.hasMoment():
		return transfer.Contents{}, fmt.Errorf("--at and --position are for a continuous backup, and %s is no folder or bucket", backup)
	case r.verifyOnly:
		return transfer.Verify(ctx, backup, progress)
	default:
		return transfer.Restore(ctx, client, backup, r.trustClock, progress)
	}
	m, badMoment := r.moment()
	place, err := continuous.At(backup)
	if err = errors.Join(badMoment, err); err != nil {
		return transfer.Contents{}, err
	}
	if r.verifyOnly {
		return place.Verify(ctx, m, progress)
	}
	return place.Restore(ctx, m, client, r.trustClock, progress)
}

// verifyPlace checks all of a continuous backup, and says which moments it has.
func verifyPlace(ctx context.Context, address string, out io.Writer, progress *progress) error {
	place, err := continuous.At(address)
	if err != nil {
		return err
	}
	survey, err := place.VerifyAll(ctx, progress)
	took := progress.end()
	for _, s := range survey.Stretches {
		fmt.Fprintf(out, "It reaches from %v to %v.\n", s.From, s.To)
	}
	if err == nil {
		fmt.Fprintf(out, "Verified %s and %s (%s) in %v.\n", count(survey.Bases, "base"), count(survey.Segments, "segment"), size(survey.Bytes), took)
	}
	if err == nil && survey.Matched > 0 {
		fmt.Fprintf(out, "The segments lead exactly to what the cluster had at %s.\n", count(survey.Matched, "later base"))
	}
	return err
}

const quarantineAdvice = `
The cluster is in quarantine. It cannot tell a new agent from one that remembers
the old cluster, so a session gets 410 on its commits until it has been reset.
Once every earlier agent has been stopped, run:

  readgate lift-quarantine --earlier-agents-stopped

The backup's tokens are suspended. Revoke again any that were revoked since, then run:

  readgate token resume --all
`

func liftQuarantineCommand() *cobra.Command {
	const flag = "earlier-agents-stopped"
	cmd := &cobra.Command{
		Use:   "lift-quarantine --" + flag,
		Short: "Let new sessions of a restored cluster commit without a reset",
		Long: `Let new sessions of a restored cluster commit without a reset.

Do this only when no agent is left that has read from the old cluster: one that
has been silent since the restore could then commit on what it read there.
Sessions that have been refused stay so until they are reset.`,
		Args: cobra.NoArgs,
	}
	stopped := cmd.Flags().Bool(flag, false, "your word that no agent remembers the old cluster")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		if !*stopped {
			return fmt.Errorf("stop every agent that has read from the old cluster, then add --%s", flag)
		}
		err := client.Call(ctx, http.MethodDelete, operator.QuarantinePath, nil, nil)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "The cluster is not in quarantine: new sessions commit without a reset.")
		}
		return err
	})
}
