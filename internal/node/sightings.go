package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/net/wire"
)

const (
	// sightingsFile has a hash, and then savedSightings. It needs version 10. One that is missing or damaged holds none.
	sightingsFile = "sightings"
	// saveSightingsEvery is the least time between two writes of it.
	saveSightingsEvery = 250 * time.Millisecond
)

type savedSightings struct {
	unixNanos int64
	words     []arrival.Doubt
}

func (s *savedSightings) Fields(c *wire.Codec) {
	wire.Int(c, &s.unixNanos)
	wire.Slice(c, &s.words)
}

// recallSightings comes before the node serves.
func recallSightings(n *Node) {
	var file bytes.Buffer
	if readInto(&file, n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, sightingsFile)) != nil || file.Len() < 8 {
		return
	}
	var saved savedSightings
	if sum := binary.LittleEndian.Uint64(file.Next(8)); sum == xxh3.Hash(file.Bytes()) && wire.Unmarshal(file.Bytes(), &saved) == nil {
		arrival.Recall(n.gateway.Arrivals(), saved.words, time.Unix(0, saved.unixNanos))
	}
}

func keepSightings(ctx context.Context, n *Node) {
	table := n.gateway.Arrivals()
	for goesOn := true; goesOn; goesOn = wait.For(ctx, saveSightingsEvery) {
		select {
		case <-ctx.Done():
			return
		case <-arrival.KeptChanged(table):
		}
		if now := time.Now(); n.directory.Version() >= 10 {
			body := wire.Marshal(&savedSightings{now.UnixNano(), arrival.KeptWords(table, now)})
			if err := writeFile(n.cfg.FS, n.cfg.Dir, sightingsFile, append(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(body)), body...)); err != nil {
				n.cfg.Logger.Warn("cannot save which uploads have broken off", "error", err)
			}
		}
	}
}
