package gateway

import (
	"context"

	"readgate"
)

var errRestoring = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "The cluster is being restored from a backup and did nothing; send the same request again later.",
}

// isOpen reports whether the cluster serves every agent.
func (g *Gateway) isOpen() bool {
	m := g.Directory.Map()
	return m != nil && m.Formed && m.Settings.Awaits == 0
}

// open waits until the cluster has formed, and refuses agents while it has only
// part of a backup.
func (g *Gateway) open(ctx context.Context, session string) error {
	if err := g.formed(ctx); err != nil {
		return err
	}
	if !g.isOpen() && !readgate.IsSystemSession(session) {
		return errRestoring
	}
	return nil
}

// shown returns a version as agents are told it. A shard that a restored cluster
// has never had may have existed in the one before, so its version is the floor
// and not 0, which would be a step backward.
func (g *Gateway) shown(version readgate.Position) readgate.Position {
	return max(version, g.Directory.Map().Settings.Floor)
}
