package maker

import (
	"context"

	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/merge"
)

// maxLoggedBytes is the most content that one commit puts in the log.
const maxLoggedBytes = 256 << 10

// Stored is what a commit's operation has besides its judgement.
type Stored struct {
	// Revisions are the events of the writes that do not ride, and of their entries in the trash.
	Revisions []event.Event
	Trashed   []string // the names of those entries
	Staged    []sequencer.Staged
	// Attached is set, with its claim in Staged, if the lists of the outcome are too long for the log.
	Attached event.Attachment
	// Baseline, if it is set, is what the read set may be logged as a difference from.
	Baseline *record.Baseline
	// Claims are those of the declared shards that have moved, by the indexes of their subjects.
	Claims map[int]*merge.Claim
	// ContentBytes is what the writes that do not ride leave in their shards.
	ContentBytes int
	// Charged has the bytes that each write which rides may add to its shard, by its index. It lacks those that no quota limits.
	Charged map[int]int
}

// Store stages the blobs of a commit that is accepted, or that lacks only its convoy. For any other judgement it stores nothing.
// The result is good until the next call. After commit.ErrParked that goes on where this one has stopped.
func (m *Maker) Store(ctx context.Context, j *judge.Judgement) (*Stored, error) {
	s := &m.stored
	if *s = (Stored{}); m.Facts.Met&judge.NeedRoom != 0 {
		s.Charged = m.charged
	}
	if j.Kind != judge.Accept && j.Need != judge.NeedConvoy {
		return s, nil
	}
	s.Claims = m.comparer.claims
	m.bill.folders = len(j.Touched) * admission.EventWork
	err := m.pay(ctx)
	if err == nil && j.Need == judge.NeedConvoy { // its convoy can find those of only the writes that ride
		err = m.findAdvances(ctx, m.withParts())
	}
	if err == nil {
		err = m.fillTrash(ctx)
	}
	if err == nil {
		err = m.stageVersions(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.Revisions = m.encoder.events.Make(len(m.writes))[:0]
	for i := range m.writes {
		if w := &m.writes[i]; w.version.isSet() {
			s.Revisions, s.Staged = append(s.Revisions, m.encoder.Revision(&w.version)), w.version.AppendStaged(s.Staged)
			s.ContentBytes += w.version.Revision.Bytes
		}
	}
	for i := range m.writes {
		if e := m.writes[i].trashed; e != nil {
			s.Revisions, s.Staged, s.Trashed = append(s.Revisions, m.encoder.Revision(e)), e.AppendStaged(s.Staged), append(s.Trashed, e.Revision.Shard)
		}
	}
	return s, nil
}

// withParts returns the writes of whose shards the session has read parts.
func (m *Maker) withParts() (writes []int) {
	for i := range m.writes {
		if m.Facts.SubjectOf(i).Parts != nil {
			writes = append(writes, i)
		}
	}
	return writes
}

// stageVersions gives each write that does not ride its version.
func (m *Maker) stageVersions(ctx context.Context) error {
	var unstaged []*Version
	left := maxLoggedBytes
	for i := range m.writes {
		w := &m.writes[i]
		s := m.subject(w)
		if s.Rides {
			w.forget()
		} else if !w.version.isSet() {
			w.version = m.encoder.Revise(w.Write, s.ID, &w.base, &w.made, Author{m.Intent.Session, m.Born}, left)
		}
		if s.Rides || !w.needsBase() {
			w.base.Withhold() // so that the log's follower can change it in place
		}
		if left -= len(w.version.Revision.Data); w.version.Unstaged() {
			unstaged = append(unstaged, &w.version)
		}
	}
	if unstaged == nil || m.unstageable != nil {
		return m.unstageable
	}
	var wake func()
	if len(unstaged) == 1 {
		wake = m.Park()
	}
	if wake == nil {
		m.BeforeWaiting()
		return m.node.Stage(ctx, unstaged)
	}
	v := unstaged[0]
	m.node.Partitions.Stager().Start(ctx, v.Revision.Blob, v.Content, func(incarnations []uint64, err error) {
		v.incarnations, m.unstageable = incarnations, explainStaging(err)
		wake()
	})
	return commit.ErrParked
}

// Restage has the next call of Store stage every blob again.
func (m *Maker) Restage() {
	for i := range m.writes {
		m.writes[i].version.incarnations, m.writes[i].trashed = nil, nil
	}
}

// Operation encodes a judgement, in memory that is good until Release.
func (m *Maker) Operation(j *judge.Judgement, s *Stored) Operation {
	return m.encoder.Operation(m.Intent, m.Facts, j, s)
}
