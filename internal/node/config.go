package node

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/transport"
)

// The default budgets.
const (
	DefaultMemoryBytes      = 1 << 30
	DefaultSessionBytes     = 16 << 30
	DefaultHistoryRetention = 24 * time.Hour
	DefaultLogBytes         = 1 << 30
)

// Config describes one node. A zero budget or setting means its default.
type Config struct {
	ClusterID string
	ID        cluster.NodeID
	Address   string // where its peers reach it
	URL       string // where agents reach it
	Zone      string
	Seeds     []string // addresses at which to look for the cluster
	// PreferMember is as in cluster.Node.
	PreferMember bool
	// Host names the node's key, if it has one.
	Host cluster.HostID
	// KeptBars is what KnownBars returned to an earlier process, if that was kept outside Dir.
	KeptBars cluster.Roster

	FS  vfs.FS
	Dir string
	// Note, if set, returns raftlog.NoteBytes of memory that outlives the process but not the host's boot, or nil.
	// A start that is refused does not call it.
	Note func() []byte
	// Birth, if set, returns a text that a file keeps for life and that no copy of it has, or "" if there is none.
	Birth func(path string) string
	// StolenPercent, if set, returns how much of the time that the node's cores want their host withholds.
	StolenPercent func() int
	// NoteLasts is the caller's word that after Close it passes the note on, even to another boot or host.
	NoteLasts bool
	Network   transport.Network
	Logger    *slog.Logger

	MemoryBytes  int64 // for the whole process
	SessionBytes int64 // of disk for read logs
	RecordBytes  int64 // of disk for the record of commits
	LogBytes     int64 // of log kept for absent nodes
	Placement    placement.Policy
	// Old versions are kept for HistoryRetention where there is room, and in HistoryBytes of disk at most.
	// If only HistoryBytes is set, their age does not matter.
	HistoryBytes     int64
	HistoryRetention time.Duration

	// Rules are choices that the cluster must have too, or the node fails. It stores
	// those for which it has no value yet, and all of them if ReplaceRules is set.
	Rules        cluster.Choices
	ReplaceRules bool
	// AgentsHaveStopped lets ReplaceRules rename sessions.
	AgentsHaveStopped bool
	// OneHost is set if all the cluster's nodes run on this host.
	OneHost bool
	// ExitsOnFailure is the caller's word that it ends the process after Failed. Whatever
	// met the failure then stays blocked, and so cannot touch the files again, even in Close.
	ExitsOnFailure bool

	// GiveUp, once it closes, ends any wait for room on the disk, and so fails the node or its start.
	GiveUp <-chan struct{}

	// Tests shrink these to reach the rare paths.
	WindowSize          int
	MaxCheckedReads     int
	MaxLoggedNameBytes  int
	CheckpointEvery     time.Duration
	SegmentBytes        int64
	BodyBytes           int64
	AgelessHistoryBytes int64 // what old versions get however old they are
	// PoisonsBodies has the arena overwrite what it frees.
	PoisonsBodies bool
	// Version is the latest that the node can speak. Tests raise it, to stand for the next build.
	Version cluster.Version

	givenDir string // Dir as the caller named it, which may lie above the node's files
}

func (c *Config) setDefaults() {
	c.givenDir = c.Dir
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	c.SessionBytes = cmp.Or(c.SessionBytes, DefaultSessionBytes)
	if c.HistoryBytes != 0 && c.HistoryRetention == 0 {
		c.AgelessHistoryBytes = c.HistoryBytes
	}
	c.HistoryBytes, c.HistoryRetention = cmp.Or(c.HistoryBytes, math.MaxInt64), cmp.Or(c.HistoryRetention, DefaultHistoryRetention)
	c.AgelessHistoryBytes = min(cmp.Or(c.AgelessHistoryBytes, 512<<20), c.HistoryBytes)
	c.LogBytes = cmp.Or(c.LogBytes, DefaultLogBytes)
	c.CheckpointEvery = cmp.Or(c.CheckpointEvery, 10*time.Second)
	c.Version = cmp.Or(c.Version, cluster.NewestVersion)
	c.BodyBytes = cmp.Or(c.BodyBytes, c.percent(bodyPercent))
	c.WindowSize = cmp.Or(c.WindowSize, int(c.percent(windowPercent)/sequencer.BytesPerSize))
}

// recordBytes returns RecordBytes, or its default. The directory must exist.
func (c *Config) recordBytes() int64 {
	const most, diskShare = 4 << 30, 16
	if disk, err := c.FS.GetDiskUsage(c.Dir); err == nil {
		return cmp.Or(c.RecordBytes, min(most, int64(disk.TotalBytes/diskShare)))
	}
	return cmp.Or(c.RecordBytes, most)
}

// How the memory budget is shared, in percent. These are the most that each may take:
// the arena of bodies gives way to the others, to requests in flight and to garbage.
const (
	bodyPercent     = 68
	sessionPercent  = 40
	databasePercent = 6
	windowPercent   = 8
	viewPercent     = 2
	longViewPercent = 25
	logPercent      = 1
)

func (c *Config) percent(n int64) int64 { return c.MemoryBytes * n / 100 }
