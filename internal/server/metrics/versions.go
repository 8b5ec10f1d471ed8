package metrics

import (
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

func (s scrape) versions(status *node.Status) {
	s.gauge("cluster_version", "The version that this node speaks. It rises when an upgrade is finalized.", int64(status.Version))
	s.gauge("build_version", "The latest version that this node's build can speak.", int64(cluster.NewestVersion))
}
