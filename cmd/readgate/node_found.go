package main

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/node"
)

// cluster init runs before node 0 does, so it leaves its command to found the cluster beside the
// node's note. Like a note, that file is no part of any disk, and is void after the host's next boot.

// foundingInterval lies between two attempts to found a cluster.
const foundingInterval = 100 * time.Millisecond

// initCommandFile returns where cluster init leaves its command, and what the file holds during this boot.
func (t *tuning) initCommandFile(clusterID string) (path, content string, err error) {
	boot, err := bootID()
	if err != nil {
		return "", "", err
	}
	dir, err := ownDirectory(t.noteDirectory())
	return filepath.Join(dir, "found-"+filepath.Base(clusterID)), boot, err
}

func (t *tuning) leaveInitCommand(clusterID string) error {
	path, content, err := t.initCommandFile(clusterID)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(content), 0o600)
}

// obeyInit founds the cluster as soon as enough nodes are up, if cluster init has left its command, and then deletes that.
func (o *nodeOptions) obeyInit(ctx context.Context, n *node.Node, logger *slog.Logger) {
	path, want, err := o.initCommandFile(o.clusterID)
	if err != nil || o.id != uint16(consensus.Founder) {
		return
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		return
	}
	for wait.For(ctx, foundingInterval) {
		if err := n.Found(ctx, consensus.Founding{ByInit: true}); err != nil && !errors.Is(err, consensus.ErrFounded) && !errors.Is(err, consensus.ErrOtherSettings) {
			continue
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Error("cannot delete the command of cluster init: delete it, or it may found the cluster again", "file", path, "error", err)
		}
		return
	}
}
