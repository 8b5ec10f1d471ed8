package raftlog

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/pebbledb"
)

// Standing returns how far the log has come.
func (l *Log) Standing() Standing {
	l.mu.Lock()
	defer l.mu.Unlock()
	lastTerm, _ := l.term(l.last()) // the last index always has one
	return Standing{
		MemberID: l.meta.memberID, Generation: l.synced, Term: l.meta.term, LastTerm: lastTerm, LastIndex: l.last(),
		Committed: l.landmark(l.meta.commit),
	}
}

// Durable returns how far the disk is known to be.
func (l *Log) Durable() rejoin.Progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.durable
}

// Successors returns the voter set that Discard last stored.
func (l *Log) Successors() rejoin.VoterSet {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.successors
}

// TakeMemberID makes this the log of a new member ID, which the map of an epoch granted.
// The entries, term and vote stay: a member that has promised nothing may hold
// any. So the log also goes on keeping the promises of former member IDs.
func (l *Log) TakeMemberID(memberID cluster.MemberID, epoch uint64, former []cluster.MemberID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meta.memberID, l.meta.former, l.meta.generation = memberID, former, Generation{Epoch: epoch}
	l.meta.outdated, l.meta.stop = false, rejoin.StopNote{}
	l.enqueue(write{})
}

// MemberIDs returns the member IDs whose promises the log keeps, the present one last.
func (l *Log) MemberIDs() []cluster.MemberID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append(slices.Clone(l.meta.former), l.meta.memberID)
}

// Outdate stores that the log lacks promises of its member IDs, until it next takes or resumes one.
func (l *Log) Outdate() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.meta.memberID != 0 && !l.meta.outdated {
		l.meta.outdated = true
		l.enqueue(write{unmarked: true})
	}
}

// Outdated returns what Outdate stored.
func (l *Log) Outdated() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.outdated
}

// SetStopNote stores what a clean stop leaves, until the log next takes or resumes a member ID.
func (l *Log) SetStopNote(note rejoin.StopNote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meta.stop = note
	l.enqueue(write{unmarked: true})
}

// StopNote returns what SetStopNote stored.
func (l *Log) StopNote() rejoin.StopNote {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.stop
}

// Resume goes back to an earlier member ID. It gives up the right to vote in any term up
// to the one given, since a disk may have lost the record of such a vote.
func (l *Log) Resume(memberID cluster.MemberID, term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := slices.DeleteFunc(append(slices.Clone(l.meta.former), l.meta.memberID), func(s cluster.MemberID) bool { return s == memberID || s == 0 })
	l.meta.memberID, l.meta.former, l.meta.outdated, l.meta.stop = memberID, others, false, rejoin.StopNote{}
	if term > l.meta.term || l.meta.vote == raft.None {
		l.meta.term, l.meta.vote = max(term, l.meta.term), uint64(memberID)
	}
}

// Commit raises the commit index to an entry that is known to have committed. It
// reports false if the log lacks that entry or knew already. Raft must start anew.
func (l *Log) Commit(index, term uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own, err := l.term(index); err != nil || own != term || index <= l.meta.commit {
		return false
	}
	l.meta.commit = index
	return true
}

// Overtake moves the log's mark beyond another, unless it is there.
func (l *Log) Overtake(generation Generation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.meta.generation.Before(generation) {
		l.meta.generation = generation
		l.enqueue(write{})
	}
}

// Remember notes how far a peer's disk has come. It is stored with the next write.
func (l *Log) Remember(peer cluster.NodeID, generation Generation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.meta.peers[peer].Before(generation) {
		l.meta.peers[peer] = generation
	}
}

// Salvage remembers what a log that was given up as damaged knew of its peers' disks.
// This node may be the only one that can tell them that theirs are old.
func (l *Log) Salvage(damaged pebbledb.Env) error {
	blobs, err := OpenSegments(damaged, segmentBytes(l.cacheBytes))
	if err != nil {
		return err
	}
	for peer, generation := range lastMeta(blobs).peers {
		l.Remember(peer, generation)
	}
	return blobs.Close()
}

// Remembered returns the furthest that each peer's disk has been.
func (l *Log) Remembered() map[cluster.NodeID]Generation {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.meta.peers)
}

// SetContacts stores the addresses at which to look for the cluster at the next start.
func (l *Log) SetContacts(addresses []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(addresses, l.meta.contacts) {
		l.meta.contacts = addresses
		l.enqueue(write{})
	}
}

// Contacts returns what SetContacts stored.
func (l *Log) Contacts() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta.contacts
}

// SetRoster stores who speaks for each node.
func (l *Log) SetRoster(roster cluster.Roster) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meta.roster = roster
	l.enqueue(write{unmarked: true})
}

// Roster returns the one that is known to be on the disk.
func (l *Log) Roster() cluster.Roster {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.roster
}
