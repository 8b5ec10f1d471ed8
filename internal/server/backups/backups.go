// Package backups is what a cluster knows of its own backups. Only the command that stores one knows
// that it is safe, so that command reports it. The cluster keeps the reports in system shards.
//
// No backup has those shards. So a restored cluster starts with no backup, and with a lineage of its own.
package backups

import (
	"encoding/json"
	"strings"
	"time"

	"readgate"
	"readgate/internal/gateway"
)

var prefix = readgate.SystemShard("backup/")

// LineageShard has the cluster's lineage: a random number that tells its continuous backups from those of
// any other. Its ID would not do, since all clusters that are founded from one secret share that.
var LineageShard = prefix + "lineage"

// MarksShard has hashes of the names of the last objects that followers have stored.
var MarksShard = prefix + "marks"

// MomentShard has, in a restored cluster, the latest position of its backup of which anything has been loaded.
var MomentShard = prefix + "moment"

// RunShard is made when a run of a restore begins. Its version is that run's floor.
func RunShard(run string) string { return prefix + "runs/" + run }

// Owns reports whether a shard is one of this package's.
func Owns(shard string) bool { return strings.HasPrefix(shard, prefix) }

// A Kind is what a report is about.
type Kind string

// The kinds.
const (
	Whole      Kind = "whole"      // a backup file has every commit up to the time
	Continuous Kind = "continuous" // a continuous backup can be restored to the time
	Gap        Kind = "gap"        // a continuous backup was found to have a gap at the time
)

// Shard returns the name of the shard that has the latest report of a kind.
func (k Kind) Shard() string { return prefix + string(k) }

// A Report has a time that a node's clock gave.
type Report struct {
	Kind Kind      `json:"kind"`
	Time time.Time `json:"time"`
}

// Latest returns the time in the latest report of a kind, if there is one and this node has a replica of it.
func Latest(g *gateway.Gateway, kind Kind) (at time.Time, ok bool) {
	var report Report
	ok = json.Unmarshal(g.LocalContent(kind.Shard()), &report) == nil
	return report.Time, ok
}
