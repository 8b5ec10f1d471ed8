package api

import (
	"context"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway"
)

// A Subject names a shard, a part of one, a listing, a search or a folder's feed. Prefix is a pointer because the
// listing of everything has an empty one.
type Subject struct {
	Shard  string      `json:"shard,omitzero"`
	Prefix *string     `json:"prefix,omitzero"`
	Part   *Part       `json:"part,omitzero"`
	Search *grep.Query `json:"search,omitzero"`
	Feed   bool        `json:"feed,omitzero"`
}

func subjectOf(s readgate.Subject) Subject {
	if s.Question == readgate.Feed {
		return Subject{Prefix: &s.Name, Feed: true}
	} else if s.IsSearch() {
		return Subject{Prefix: &s.Name, Search: new(grep.QueryOf(s.Question))}
	} else if s.Listing {
		return Subject{Prefix: &s.Name}
	}
	return Subject{Shard: s.Name, Part: PartOf(s.Question)}
}

// A CountedRead is a read that the session's next commit is checked against.
type CountedRead struct {
	Subject
	Version readgate.Shown `json:"version"`
	Carried bool           `json:"carried,omitzero"`
	// A stale read comes with the subject's current version, and the session that made it.
	Stale   bool           `json:"stale,omitzero"`
	Current readgate.Shown `json:"current,omitzero"`
	By      string         `json:"by,omitzero"`
}

// A Memory is what counts for a session now.
type Memory struct {
	Reads []CountedRead `json:"reads"`
	// Stale is set if any read is, even one that the caller's token may not see.
	Stale  bool `json:"stale,omitzero"`
	Pruned bool `json:"pruned,omitzero"`
	// NearLimit is set once the session has used most of its limit on distinct reads.
	NearLimit *gateway.Room `json:"near_limit,omitzero"`

	standing *gateway.Standing
}

// Watched returns the number of reads on which the memory depends, with those that the token may not see.
func (m *Memory) Watched() int { return len(m.standing.Reads) }

// Bytes returns about how much memory it takes.
func (m *Memory) Bytes() (bytes int) {
	for _, r := range m.standing.Reads {
		bytes += 256 + len(r.Name) + 2*len(r.Question)
	}
	return bytes
}

// AfterChange is gateway.Gateway.AfterChange for a memory that the caller has been given.
func (c *Caller) AfterChange(m Memory, wake func()) (stop func()) {
	return c.Gateway.AfterChange(c.Session, m.standing, wake)
}

// Memory returns the session's counted reads. It is not itself a read.
func (c *Caller) Memory(ctx context.Context) (Memory, *Problem) {
	if p := c.HasSession(); p != nil {
		return Memory{}, p
	}
	standing, err := c.Gateway.Standing(ctx, c.Session)
	if err != nil {
		return Memory{}, ProblemOf(err)
	}
	memory := Memory{Pruned: standing.Pruned, standing: &standing}
	if standing.Room.Low() {
		memory.NearLimit = &standing.Room
	}
	for _, r := range standing.Reads {
		read := CountedRead{Subject: subjectOf(r.Subject), Version: r.Version, Carried: r.Carried}
		if r.Current > r.Version {
			memory.Stale = true
			read.Stale, read.Current, read.By = true, r.Current, c.Grant.Describe(r.By)
		}
		if c.Grant.MayRead(r.Name) {
			memory.Reads = append(memory.Reads, read)
		}
	}
	return memory, nil
}
