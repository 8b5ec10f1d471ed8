package enroll

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"readgate/internal/core/cluster"
)

const (
	barsVersion  = 1
	barsInterval = 100 * time.Millisecond
)

// keptBars is the file of the keys and numbers that a cluster no longer admits. It has a checksum, since a
// wrong number would have the node ignore a sound peer. It names its cluster, since a home can be used again.
type keptBars struct {
	Version  int              `json:"version"`
	Cluster  string           `json:"cluster"`
	Replaced []cluster.HostID `json:"replaced"`
	Removed  []cluster.NodeID `json:"removed"`
	Sum      uint32           `json:"sum"`
}

func (b keptBars) sum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, b.Version, b.Cluster, b.Replaced, b.Removed))
}

// BarsFile returns the name of the file of bars, which lies beside that of seeds.
func BarsFile(seedsFile string) string { return seedsFile + ".barred" }

// ReadBars returns what KeepBars has written for a cluster, if it has.
func ReadBars(path, clusterID string) (cluster.Roster, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cluster.Roster{}, nil
	}
	if err != nil {
		return cluster.Roster{}, err
	}
	var b keptBars
	if json.Unmarshal(text, &b) != nil || b.Version != barsVersion || b.Sum != b.sum() {
		return cluster.Roster{}, fmt.Errorf("%s is damaged, or is not of version %d", path, barsVersion)
	}
	if b.Cluster != clusterID {
		return cluster.Roster{}, nil
	}
	return cluster.Roster{Replaced: b.Replaced, Removed: b.Removed}, nil
}

// KeepBars keeps a node's bars in a file until ctx ends. In a pair no other node
// need know of them, so one that has lost its data would take a replaced host for its peer.
func KeepBars(ctx context.Context, path, clusterID string, current func() cluster.Roster, logger *slog.Logger) {
	kept, _ := ReadBars(path, clusterID) // one that cannot be read has none
	warned := false
	for tick := time.Tick(barsInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now := current()
		if slices.Equal(now.Replaced, kept.Replaced) && slices.Equal(now.Removed, kept.Removed) {
			continue
		}
		b := keptBars{Version: barsVersion, Cluster: clusterID, Replaced: now.Replaced, Removed: now.Removed}
		b.Sum = b.sum()
		text, _ := json.Marshal(b) // strings and integers always encode
		if err := writePrivate(path, append(text, '\n')); err == nil {
			kept, warned = now, false
		} else if !warned {
			warned = true
			logger.Warn("cannot record which hosts are barred, and would not know them after losing the data directory", "file", path, "error", err)
		}
	}
}
