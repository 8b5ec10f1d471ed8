package sequencer

// A search rests on every shard beneath a folder, and on those that are yet to be created. Only a replica can tell whether a
// write changes its answer. So the gateway claims that nothing has been written there since it last checked, and the sequencer
// answers with the shards of which that is not true. It finds them in its list of recent writes, so a write costs nothing more.
//
// In a busy folder each round would find new writes, and the commit would never be placed. A commit that
// insists therefore reserves the folder with its ticket, for the one round in which its gateway checks those
// few shards. A folder has one such reservation at a time, and writers that have waited for one go ahead of
// the next. So a writer does not wait for a whole queue of searchers. journal/search.md has the alternatives.

import (
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

const (
	// maxFolders bounds the folders of one claim, and maxWideTickets the tickets that reserve any. Each
	// write is compared with every reserved folder.
	maxFolders, maxWideTickets = 8, 64
	// maxWritten is the most shards that a result names. A gateway is about as quick to list a folder as to be told more.
	maxWritten = 1024
	// maxNamesToTest bounds the leader's work for one claim. It is a second's writes at the peak.
	maxNamesToTest = 1 << 13
)

// Folders claims that nothing has been written in some folders. The zero value has none.
type Folders struct {
	list []Folder
	// Quick is set if the gateway expects to check a few writes well within a ticket's lease. Without it no folder is reserved.
	Quick bool
}

// QuickCheck is the time within which a gateway must have made its last check, to set Folders.Quick.
const QuickCheck = ticketLease / 2

// A Folder claims that no shard beneath a prefix has been written since a position.
type Folder struct {
	Prefix string
	Since  readgate.Position
	// NamesOnly is set if it is enough that none has been created or deleted.
	NamesOnly bool
}

// Add adds a folder to the claim. If there are too many, it claims more: one folder that holds them all.
func (f *Folders) Add(folder Folder) {
	i := slices.IndexFunc(f.list, func(other Folder) bool { return other.Prefix == folder.Prefix })
	switch {
	case i >= 0:
		f.list[i].widen(folder)
	case len(f.list) < maxFolders:
		f.list = append(f.list, folder)
	default:
		for _, other := range f.list {
			folder.widen(other)
		}
		f.list = append(f.list[:0], folder)
	}
}

func (f *Folder) widen(other Folder) {
	for !strings.HasPrefix(other.Prefix, f.Prefix) {
		f.Prefix = f.Prefix[:strings.LastIndexByte(f.Prefix[:len(f.Prefix)-1], '/')+1]
	}
	f.Since, f.NamesOnly = min(f.Since, other.Since), f.NamesOnly && other.NamesOnly
}

// Fields implements wire.Message.
func (f *Folders) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &f.list) {
		c.String(&f.list[i].Prefix)
		wire.Int(c, &f.list[i].Since)
		c.Bool(&f.list[i].NamesOnly)
	}
	c.Bool(&f.Quick)
}

// Written says why a claim on folders is not borne out.
type Written struct {
	// Shards are all that have been written against the claim, in order. If there are none, the sequencer cannot tell.
	Shards  []string
	folders []string // that have them
}

// Fields implements wire.Message.
func (w *Written) Fields(c *wire.Codec) { c.Strings(&w.Shards) }

// writtenIn returns nil if a claim is true, or if there is none.
func (s *Sequencer) writtenIn(claim *Folders) *Written {
	//sim:plant unchecked-folders true
	if claim == nil {
		return nil
	}
	var doubted []Folder
	since := s.position
	for _, f := range claim.list {
		if !f.NamesOnly || !s.writes.proves(Check{readgate.Subject{Name: f.Prefix, Listing: true}.ID(), f.Since}.tagged()) {
			doubted, since = append(doubted, f), min(since, f.Since)
		}
	}
	w := new(Written)
	//sim:plant folders-outlast-recent-writes false 1
	if since < s.recent.horizon || s.recent.mayExceed(maxNamesToTest, since) {
		return w
	}
	s.recent.after(since, func(b *writeBlock, write *recentWrite) bool {
		shard := shardIn(b.names[write.names:])
		for i := range doubted {
			if f := &doubted[i]; write.at > f.Since && isBeneath(shard, f.Prefix) {
				w.add(string(shard), f.Prefix)
				break // a commit names its folders in order, so this is the widest
			}
		}
		return len(w.Shards) <= maxWritten
	})
	if len(w.Shards) == 0 {
		return nil
	}
	//sim:plant list-of-writes-cut-short false
	if len(w.Shards) > maxWritten {
		return new(Written)
	}
	slices.Sort(w.Shards)
	w.Shards = slices.Compact(w.Shards)
	return w
}

func (w *Written) add(shard, folder string) {
	if w.Shards = append(w.Shards, shard); !slices.Contains(w.folders, folder) {
		w.folders = append(w.folders, folder)
	}
}

// mayExceed reports whether the list may have more than so many writes after a position.
func (r *recentWrites) mayExceed(writes int, position readgate.Position) bool {
	earlier := len(r.blocks) - 1 - writes/writesPerBlock
	return earlier >= 0 && r.blocks[earlier].last > position
}

// shardIn returns the first of a revision's names.
func shardIn(names []byte) (shard []byte) {
	c := wire.Reader(names)
	c.Bytes(&shard)
	return shard
}

func isBeneath(shard []byte, prefix string) bool {
	return len(shard) > len(prefix) && string(shard[:len(prefix)]) == prefix && !readgate.IsSystemShard(string(shard[:1]))
}

// reserveFolders adds some folders to a commit's ticket, as far as there is room. It leaves out any
// that overlaps another ticket's.
func (p *precedence) reserveFolders(key bundle.Tag, folders []string, now time.Duration) {
	t := p.renew(key, now)
	for _, folder := range folders {
		overlaps := func(other string) bool { return strings.HasPrefix(other, folder) || strings.HasPrefix(folder, other) }
		taken := func(other *ticket) bool { return other != t && slices.ContainsFunc(other.folders, overlaps) }
		if t == nil || len(t.folders) == maxFolders || len(p.wide) == maxWideTickets || slices.Contains(t.folders, folder) || slices.ContainsFunc(p.wide, taken) {
			continue
		}
		if t.folders == nil {
			//sim:probe folder reserved for a searcher
			p.wide, t.widened, t.widenedAfter = append(p.wide, t), now, p.issued
		}
		t.folders = append(t.folders, folder)
	}
}

// inReservedFolder reports whether a revision is beneath a folder that was reserved before its
// commit had a ticket. own is that commit's ticket, or nil.
func (p *precedence) inReservedFolder(m *mark, own *ticket) bool {
	for _, t := range p.wide {
		shard := shardIn(m.names)
		if (own == nil || own.number > t.widenedAfter) && slices.ContainsFunc(t.folders, func(folder string) bool { return isBeneath(shard, folder) }) {
			return true
		}
	}
	return false
}

func (p *precedence) releaseFolders(t *ticket) {
	if t.folders != nil {
		t.folders, p.wide = nil, slices.DeleteFunc(p.wide, func(other *ticket) bool { return other == t })
	}
}
