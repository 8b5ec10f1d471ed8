// Package readgate holds the words that every part of the system shares:
// shards, positions, sessions, writes, outcomes and refusals. It imports
// nothing from the rest of the module.
package readgate

import (
	"crypto/sha256"
	"strings"
	"time"
	"unicode/utf8"
)

// A Position is a place in the one total order. A shard's version is the
// position of the commit that last wrote or deleted it, or 0.
type Position uint64

// Limits on a request.
const (
	MaxNameBytes        = 512 // of a shard, a session or an idempotency key
	MaxContentTypeBytes = 256
	MaxShardBytes       = 4 << 20
	MaxCommitBytes      = 16 << 20
	MaxCommitWrites     = 1000
)

// A Scope says what an accepted commit does to its session's reads.
type Scope uint8

const (
	// ScopeSession keeps them: the agent remembers what it read.
	ScopeSession Scope = iota
	// ScopeCommit retires them: the agent starts from scratch.
	ScopeCommit
	// ScopeOfCluster stands for whichever of those the cluster has when a commit is decided.
	ScopeOfCluster
)

// A Document is one version of a shard. Content is shared with the cache and
// must not be changed.
type Document struct {
	Version     Position
	Exists      bool // false if never written, or deleted at Version
	ContentType string
	Content     []byte
}

// A Change describes one version of a shard, for its history.
type Change struct {
	Version Position
	Session string // who wrote it
	Time    time.Time
	Bytes   int
	Deleted bool
	// Only is set if the shard is known to have had no other version. Otherwise earlier ones may have been trimmed.
	Only bool
	// Erased is set if a purge has taken its content.
	Erased bool
}

// A Subject is what a read is of: a shard, a part of one, the listing of a prefix, or a search beneath one.
type Subject struct {
	Name     string
	Listing  bool
	Question Question // set for a part, and with Listing for a search
}

// IsSearch reports whether the subject is a search, or the Feed of a folder.
func (s Subject) IsSearch() bool { return s.Listing && s.Question != "" }

// Whole reports whether the subject is all of a shard.
func (s Subject) Whole() bool { return !s.Listing && s.Question == "" }

// Clone returns a subject that shares no memory with s.
func (s Subject) Clone() Subject {
	return Subject{strings.Clone(s.Name), s.Listing, Question(strings.Clone(string(s.Question)))}
}

// Covers reports whether other is the same subject, or a part of it.
func (s Subject) Covers(other Subject) bool {
	return s.Name == other.Name && s.Listing == other.Listing && (s.Whole() || s.Question == other.Question)
}

// Compare orders subjects by name: a shard, then its parts, then a listing, then searches.
func (s Subject) Compare(other Subject) int {
	switch c := strings.Compare(s.Name, other.Name); {
	case c != 0:
		return c
	case s.Listing == other.Listing:
		return strings.Compare(string(s.Question), string(other.Question))
	case s.Listing:
		return 1
	default:
		return -1
	}
}

// A Read is a subject and a version of it that a session has seen.
type Read struct {
	Subject
	Version Position
	// Carried marks a read made before the session's last accepted commit.
	Carried bool
}

// An ID stands for a name inside the cluster. It is 128 bits of SHA-256, so
// different names have different IDs.
type ID [16]byte

// ID returns the subject's ID.
func (s Subject) ID() ID {
	if s.Listing {
		return hash('l', nil, s.Name)
	}
	return ShardID(s.Name)
}

// ShardID returns the ID of a shard.
func ShardID(name string) ID { return hash('d', nil, name) }

// SessionID returns the ID of a session.
func SessionID(name string) ID {
	return hash('s', nil, strings.TrimPrefix(name, plainPrefix)).In(EpochOf(name))
}

// KeyID returns the hash of a session's idempotency key. Its ID is that, In the session's epoch.
func KeyID(session ID, key string) ID { return hash('k', session[:], key) }

func hash(kind byte, owner []byte, name string) ID {
	var buf [128]byte
	sum := sha256.Sum256(append(append(append(buf[:0], kind), owner...), name...))
	return ID(sum[:16])
}

// ValidShard reports whether agents may use name for a shard. Other names are
// left to the system's own documents; see SystemShard.
func ValidShard(name string) bool {
	if len(name) > MaxNameBytes || !utf8.ValidString(name) {
		return false
	}
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." || part == ".." {
			return false
		}
	}
	return true
}

// ValidPrefix reports whether prefix names a folder: it is empty or ends in a slash.
func ValidPrefix(prefix string) bool {
	folder, ok := strings.CutSuffix(prefix, "/")
	return prefix == "" || ok && ValidShard(folder)
}

// SystemShard returns the name of one of the system's own documents. Agents
// cannot spell it, and no listing shows it.
func SystemShard(name string) string { return "/" + name }

// IsSystemShard reports whether name came from SystemShard.
func IsSystemShard(name string) bool { return strings.HasPrefix(name, "/") }

// SystemSession returns the name of one of the system's own sessions. Agents
// cannot spell it.
func SystemSession(name string) string { return "\x00" + name }

// TokensSession writes the table of tokens. It never reads, and each of its writes is conditional on the table's version.
var TokensSession = SystemSession("tokens")

// IsSystemSession reports whether name came from SystemSession.
func IsSystemSession(name string) bool { return strings.HasPrefix(name, "\x00") }

// ShowSession returns a session's name as people and agents are told it.
func ShowSession(name string) string {
	if IsSystemSession(name) {
		return "(" + name[1:] + ")"
	}
	return strings.TrimPrefix(name, plainPrefix)
}
