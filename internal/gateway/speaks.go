package gateway

import "readgate/internal/core/cluster"

// Speaks returns the version in whose forms the node may write.
func (g *Gateway) Speaks() cluster.Version { return g.Directory.Version() }
