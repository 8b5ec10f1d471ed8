package replica

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
)

// A table is the second byte of a key. The first is the partition's number, so a partition is one range of
// keys, to copy or to drop. Its pages of revisions and its logbook's sheets are two more; see allBounds.
type table byte

const (
	checkpoints  table = 'c' // → checkpoint. A partition is on disk if and only if this is.
	givenUp      table = 'g' // → checkpoint, in place of that one, if it is past a give-up; see diverged.go
	sessions     table = 's' // session ID → cachedSession, unless that is in a page; see records.go
	sessionParts table = 'b' // session ID, number → a part; see parts.go
	cutoffs      table = 'i' // → cluster.Stamp; see prune.go
	lossCutoffs  table = 'j' // → gaps: the cutoffs that prune even a session with no reads
	outcomes     table = 'o' // key ID → heldOutcome, from before format 7
	attachments  table = 'a' // blob ID → heldAttachment
	heads        table = 'h' // shard ID → head
	revisions    table = 'r' // shard ID, version → Revision, unless that is in a page; see revisions.go
	pastChains   table = 'e' // shard ID, first version → oldChain
	superseded   table = 'q' // position, shard ID → oldChain
	trimmedTo    table = 't' // → trimmed
	horizon      table = 'H' // → cluster.Stamp; see horizon.go
	purges       table = 'P' // shard ID → purge
	redactedFor  table = 'R' // → redacted
	folders      table = 'f' // folder ID → folder
	observed     table = 'v' // → observe.Report
	names        table = 'n' // shard name → nothing

	// These are laid out by package paged; see pages.go.
	sessionPages table = 'S' // of cachedSession
	outcomePages table = 'O' // of heldOutcome

	usedKeys      table = 'k' // decisionOf(session ID), position → key hashes; see usedkeys.go
	allKeysListed table = 'l' // → nothing

	tombstoneRecords table = 'y' // what package tombstone stores
	revivedNames     table = 'w' // epoch, session ID → revival; see revive.go
	uncheckedResets  table = 'u' // → revivalList
	migrations       table = 'm' // → migration, if the partition had tombstones in format 6 or earlier
	oldPrunedNames   table = 'p' // up to format 6: session ID → nothing; before format 4, session.State
	oldExpiredKeys   table = 'x' // up to format 6: key ID → nothing
)

func (r *replica) key(t table, rest ...byte) []byte {
	return append(append(make([]byte, 0, 2+len(rest)+8), byte(r.number), byte(t)), rest...)
}

// idKey is key for an ID. It is inlined, so that its result need not be allocated.
func (r *replica) idKey(t table, id readgate.ID) []byte {
	return append(append(make([]byte, 0, 2+len(id)+8), byte(r.number), byte(t)), id[:]...)
}

func (r *replica) revisionKey(shard readgate.ID, version readgate.Position) []byte {
	return binary.BigEndian.AppendUint64(r.idKey(revisions, shard), uint64(version))
}

func (r *replica) pastChainKey(shard readgate.ID, start readgate.Position) []byte {
	return binary.BigEndian.AppendUint64(r.idKey(pastChains, shard), uint64(start))
}

func (r *replica) supersededKey(shard readgate.ID, end readgate.Position) []byte {
	return append(binary.BigEndian.AppendUint64(r.key(superseded), uint64(end)), shard[:]...)
}

// versionOf returns the version in a revision's key.
func versionOf(key []byte) readgate.Position {
	return readgate.Position(binary.BigEndian.Uint64(key[len(key)-8:]))
}

// endOf and shardOf return the parts of a superseded chain's key.
func endOf(key []byte) readgate.Position { return readgate.Position(binary.BigEndian.Uint64(key[2:])) }
func shardOf(key []byte) readgate.ID     { return readgate.ID(key[2+8:]) }

// bounds returns the range of keys that holds a partition's tables.
func bounds(partition int) (lower, upper []byte) {
	return []byte{byte(partition)}, []byte{byte(partition), 0xff}
}

// afterTables is a key after those of all partitions' tables.
const afterTables = "\xff\xff"

// revisionBounds returns the range of a partition's pages of revisions. Its lower end is their prefix.
//
// A file of pages stays for as long as any of them. Revisions last until their shards are rewritten, and sessions and
// outcomes until their budgets are spent. So revisions are apart from all other keys, where they get files of their own.
func revisionBounds(partition int) (lower, upper []byte) {
	lower, upper = bounds(partition)
	return slices.Concat([]byte(afterTables), lower), slices.Concat([]byte(afterTables), upper)
}

// allBounds give the ranges that make up a partition, in their order.
var allBounds = []func(partition int) (lower, upper []byte){bounds, revisionBounds, sheetBounds}

// A checkpoint says how much of the log the rest of a partition's keys reflect.
type checkpoint struct {
	index uint64
	stamp cluster.Stamp
	// The sizes of the sessions, and of the chains in superseded.
	sessionBytes, historyBytes int64
	// pagedSessionBytes is that of the sessions whose records are in pages.
	pagedSessionBytes int64
	// The kept revisions take revisionBytes, and those after pagedAfter are in pages.
	revisionBytes int64
	pagedAfter    readgate.Position
	// unpaged is set in one from before format 7.
	unpaged bool
	// logbook is nil in one from before format 7, and in a new cluster's.
	logbook *logbookState
}

func (k *checkpoint) Fields(c *wire.Codec) {
	wire.Int(c, &k.index)
	k.stamp.Fields(c)
	wire.Int(c, &k.sessionBytes)
	wire.Int(c, &k.historyBytes)
	if c.Added(1, true) {
		wire.Int(c, &k.pagedSessionBytes)
	}
	if k.unpaged = !c.Added(7, true); !k.unpaged {
		wire.Int(c, &k.revisionBytes)
		wire.Int(c, &k.pagedAfter)
	}
	if c.Added(8, k.logbook != nil) {
		wire.Optional(c, &k.logbook)
	}
}

// A head is a shard's current version. A deleted shard keeps one.
type head struct {
	version readgate.Position
	// The versions before keptFrom have been trimmed. It is 0 unless that was last done in format 7 or later.
	keptFrom readgate.Position
	exists   bool
	only     bool // the shard has had no earlier version; formats 4 and 5 do not say
	// These are not stored. A dirty head is in replica.dirtyHeads, and an evicted one is about to leave memory.
	dirty, evicted bool
	// sought is set once someone has needed a revision. Later ones are then cached even if the arena has their content.
	sought bool
	// sizePlusOne is of the current content, or 0 if that was written before format 7.
	sizePlusOne int32
	// wallMillis is when the current version was made, or 0. It is not stored.
	wallMillis int64
	chain
}

func (h *head) Fields(c *wire.Codec) {
	wire.Int(c, &h.version)
	c.Bool(&h.exists)
	h.chain.Fields(c)
	if c.Added(1, h.only) {
		c.Bool(&h.only)
	}
	if c.Added(2, true) {
		wire.Int(c, &h.keptFrom)
		wire.Int(c, &h.recordBytes)
	} else {
		h.keptFrom, h.recordBytes = 0, 0
	}
	if c.Added(3, h.sizePlusOne != 0) {
		wire.Int(c, &h.sizePlusOne)
	} else {
		h.sizePlusOne = 0
	}
}

// A chain is a whole revision and the deltas after it.
type chain struct {
	staged bool // it starts with blob
	blob   blob.ID
	bytes  int64
	// recordBytes is the chain's part of checkpoint.revisionBytes.
	recordBytes int64
	links       []link
	// cached holds the revisions that are likely to be needed,
	// one after the other. It is not stored: it spares a read the database. As one
	// slice it is also one object for the garbage collector to mark.
	cached []byte
}

type link struct {
	version  readgate.Position
	from, to int32 // in cached; equal if it is not there
}

// extend adds a version to the chain.
func (ch *chain) extend(version readgate.Position) {
	const usualLinks = 4
	if len(ch.links) == 1 {
		ch.links = slices.Grow(ch.links, usualLinks-1)
	}
	ch.links = append(ch.links, link{version: version})
}

// start returns the chain's first version.
func (ch *chain) start() readgate.Position { return ch.links[0].version }

// link returns nil if the chain does not have a version.
func (ch *chain) link(version readgate.Position) *link {
	if after := sort.Search(len(ch.links), func(i int) bool { return ch.links[i].version > version }); after > 0 && ch.links[after-1].version == version {
		return &ch.links[after-1]
	}
	return nil
}

// revision returns an encoded Revision, or nil if it is not cached. Its bytes never change.
func (ch *chain) revision(version readgate.Position) []byte {
	if l := ch.link(version); l != nil && l.from < l.to {
		return ch.cached[l.from:l.to]
	}
	return nil
}

// uncache drops the cached revisions. They must be in the database.
func (ch *chain) uncache() {
	ch.cached = nil
	for i := range ch.links {
		ch.links[i].from, ch.links[i].to = 0, 0
	}
}

func (ch *chain) Fields(c *wire.Codec) {
	if c.Bool(&ch.staged); ch.staged {
		ch.blob.Fields(c)
	}
	wire.Int(c, &ch.bytes)
	for i := range wire.Len(c, &ch.links) {
		wire.Int(c, &ch.links[i].version)
	}
}

// bytesPerHead is roughly the memory that a head takes without its links.
const bytesPerHead = 200

func (ch *chain) linkBytes() int { return cap(ch.cached) + 16*cap(ch.links) }

// A Revision is a stored version of a shard.
type Revision struct {
	WallMillis int64
	event.Revision
}

// Fields implements wire.Message.
func (r *Revision) Fields(c *wire.Codec) {
	wire.Int(c, &r.WallMillis)
	r.Revision.Fields(c)
}

// An oldChain is history: revisions that the current version does not need.
type oldChain struct {
	chain
	ended time.Duration // in log time
}

func (o *oldChain) Fields(c *wire.Codec) {
	o.chain.Fields(c)
	wire.Int(c, &o.ended)
	if c.Added(1, true) {
		wire.Int(c, &o.recordBytes)
	} else {
		o.recordBytes = 0
	}
}

// A folder is the last create or delete beneath a prefix, and the last by any
// other session: between them they give every session the last that it did not make.
type folder struct{ last, other touch }

type touch struct {
	at      readgate.Position
	session string
}

func (f *folder) Fields(c *wire.Codec) {
	for _, t := range []*touch{&f.last, &f.other} {
		wire.Int(c, &t.at)
		c.String(&t.session)
	}
}

// A heldOutcome is a key's outcome, and when it was decided.
type heldOutcome struct {
	cluster.Stamp
	outcome []byte // an event.Outcome
}

func (h *heldOutcome) Fields(c *wire.Codec) {
	h.Stamp.Fields(c)
	c.Bytes(&h.outcome)
}
