package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/cli/enroll"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// secretPollInterval is how often --secret is read again. That works however the file is replaced.
const secretPollInterval = 2 * time.Second

// identify works out who the node is. With --secret it first enrols itself.
func (o *nodeOptions) identify(hasID bool) (err error) {
	switch {
	case o.secretFile != "" && (!hasID || o.identityFile == ""):
		return errors.New("--secret needs --id, and an --identity file to keep the node's key in")
	case o.secretFile != "":
		o.ordinal = &enroll.Ordinal{Number: cluster.NodeID(o.id), IdentityFile: string(o.identityFile), AdminTokenFile: string(o.adminTokenFile), Dir: string(o.dir)}
		if o.ordinal.Secret, err = enroll.ReadSecret(string(o.secretFile)); err == nil {
			o.keys, err = o.ordinal.Keyring()
		}
	case o.identityFile != "" && hasID:
		return errors.New("--identity names the node, so give --id beside it only with --secret")
	case o.identityFile != "":
		o.keys, err = enroll.OpenKeyring(string(o.identityFile), string(o.adminTokenFile))
	case !hasID || o.clusterID == "":
		return errors.New("give --identity, or --id and --cluster-id; readgate cluster init and join make an identity")
	default:
		return nil
	}
	if err != nil {
		return err
	}
	own := o.keys.Identity()
	o.id, o.clusterID, o.host = uint16(own.Node), own.ClusterID, own.Host
	return nil
}

// followPeers has a node that missed the end of a rotation take it from the first peer that did not.
func (o *nodeOptions) followPeers(logger *slog.Logger) func(tls.ConnectionState) {
	return func(handshake tls.ConnectionState) {
		if finished, err := o.keys.Meet(handshake); err != nil {
			logger.Error("cannot store that the cluster's old secret is no longer trusted", "file", o.identityFile, "error", err)
		} else if finished {
			logger.Info("no longer trusting the cluster's old secret, since a peer does not")
		}
	}
}

// followSecret has a node that was left out of a rotation catch up once its --secret is the new one.
func (o *nodeOptions) followSecret(ctx context.Context, replaceAdminToken func(string), logger *slog.Logger) {
	var lastProblem string
	for o.ordinal != nil && wait.For(ctx, secretPollInterval) {
		changed, problem := false, ""
		secret, err := enroll.ReadSecret(string(o.secretFile))
		if err == nil {
			changed, err = o.keys.CatchUp(secret)
		}
		if changed {
			replaceAdminToken(secret.AdminToken)
			logger.Info("moved to the cluster's new secret", "file", o.secretFile)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a running node does not need it
			if problem = err.Error(); problem != lastProblem {
				logger.Error("cannot use --secret, so the node keeps its credentials", "file", o.secretFile, "error", err)
			}
		}
		lastProblem = problem
	}
}

func (o *nodeOptions) isNewOrdinal() bool { return o.ordinal != nil && o.ordinal.IsNew() }

// noteJoining records that the cluster has taken a new ordinal in, once it has.
func (o *nodeOptions) noteJoining(ctx context.Context, n *node.Node, logger *slog.Logger) {
	for o.isNewOrdinal() && wait.For(ctx, 20*time.Millisecond) {
		if n.Reasons().Has(node.NotJoined) {
			continue
		}
		if err := o.ordinal.Joined(); err != nil {
			logger.Warn("cannot record that this node has joined; if it is removed, it may join again under another number", "error", err)
		}
		return
	}
}

// startOverIfRemoved runs the same command again in this process, if the number that a new ordinal has tried
// was removed with an earlier node. The next start then takes another. Otherwise it returns the node's error.
func (o *nodeOptions) startOverIfRemoved(ended error) error {
	if !errors.Is(ended, hosts.ErrRemoved) || !o.isNewOrdinal() {
		return ended
	}
	program, err := os.Executable()
	if err := errors.Join(err, o.ordinal.Refused(cluster.NodeID(o.id))); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
