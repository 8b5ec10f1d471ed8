package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/wire"
)

const (
	// NoteBytes is the size of the memory that KeepNote takes.
	NoteBytes = 2 * noteHalfBytes

	noteHalfBytes   = 512
	noteHeaderBytes = 6 // a checksum and a length
	noteVersion     = 1
	// noteGrants is how many fit. Before one drops out, so many other nodes have become voters
	// that the process which it refused has too short a log for any vote.
	noteGrants = 16
	// adoptedGroup follows every group of fields that a rejoin.Note may gain.
	adoptedGroup = 255
)

// A note is a rejoin.Note in memory that outlives the process. Writing it costs no system call.
//
// The memory has two halves, which are written in turn. If the process is killed in the middle
// of one, the other is still true: nothing that rests on the newer one has been sent.
type note struct {
	rejoin.Note
	serial     uint64     // of this write
	record     uint64     // the number of the log's last record
	generation Generation // the furthest that the disk has been
	adopted    bool       // it was kept elsewhere, and no process has used it since

	memory  []byte
	doubted bool // this process runs on a copy of files, which may be old
}

func (n *note) Fields(c *wire.Codec) {
	version := noteVersion
	wire.Int(c, &version)
	if version != noteVersion {
		c.Fail()
	}
	wire.Int(c, &n.serial)
	wire.Int(c, &n.record)
	n.generation.Fields(c)
	n.Note.Fields(c)
	n.adopted = c.Added(adoptedGroup, n.adopted)
}

func (n *note) write() {
	if n.memory == nil {
		return
	}
	n.serial++
	half := n.memory[n.serial%2*noteHalfBytes:][:noteHalfBytes]
	encoded := wire.Append(half[noteHeaderBytes:noteHeaderBytes:noteHalfBytes], n)
	if len(encoded) > noteHalfBytes-noteHeaderBytes {
		clear(n.memory) // no note is safe, and an old one is not
		return
	}
	binary.BigEndian.PutUint16(half[4:], uint16(len(encoded)))
	binary.BigEndian.PutUint32(half, crc32.ChecksumIEEE(encoded))
}

// keep adds grants that are on the disk, or have been.
func (n *note) keep(grants []cluster.Grant) {
	if merged, news := (cluster.Roster{Grants: n.Grants}).Merged(cluster.Roster{Grants: newest(grants)}); news {
		n.Grants = newest(merged.Grants)
	}
}

func newest(grants []cluster.Grant) []cluster.Grant { return grants[max(0, len(grants)-noteGrants):] }

// readNote returns the later of the halves that are whole. Its serial is 0 if neither is.
func readNote(memory []byte) (latest note) {
	for ; len(memory) >= noteHalfBytes; memory = memory[noteHalfBytes:] {
		length := min(int(binary.BigEndian.Uint16(memory[4:])), noteHalfBytes-noteHeaderBytes)
		encoded := memory[noteHeaderBytes:][:length]
		var n note
		whole := crc32.ChecksumIEEE(encoded) == binary.BigEndian.Uint32(memory) && wire.Unmarshal(encoded, &n) == nil
		if whole && n.serial > latest.serial {
			latest = n
		}
	}
	return latest
}

// KeepNote has the log note its progress in NoteBytes of memory, or nowhere if that is nil.
// It returns what the last process left there, or nil. Call it before anything is written
// to the log, and follow it with Claim.
func (l *Log) KeepNote(memory []byte) *rejoin.Note {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := readNote(memory)
	record := l.note.record
	l.note = note{serial: found.serial, record: record, generation: l.synced, memory: memory, doubted: l.note.doubted}
	l.note.Vouch = found.Vouch
	l.note.keep(found.Grants)
	if l.note.keep(l.roster.Grants); found.serial == 0 {
		return nil
	}
	// A kill can leave the log one record ahead. If it is further, it has run without this note, or the
	// note was last kept for another disk. The note then grants nothing, but still shows a disk to be old.
	// The same holds if the right disk is back: it has all that the one before it was known to lack.
	// A note that was kept elsewhere may have been put back, so it is no bound for a disk that lacks what it saw.
	// No note is one for a copy: the original may have gone on at another path or on another host.
	mayBeOld := l.note.doubted || found.adopted && (record < found.record || l.durable.Lacks(found.Written))
	if record > found.record+1 || l.isBack(found) || mayBeOld {
		found.Covered, found.Tenure = nil, 0
		found.Forgot = l.synced.Epoch < found.generation.Epoch || l.durable.Last.Before(found.Bound.Last)
	}
	if l.note.generation.Before(found.generation) {
		l.note.generation = found.generation
	}
	return &found.Note
}

// isBack reports whether the disk has all that a note's last one was known to lack. It requires l.mu.
func (l *Log) isBack(n note) bool {
	return n.Forgot && n.Written.Last.Before(n.Bound.Last) && !l.durable.Last.Before(n.Bound.Last)
}

// Doubt takes in that the log's files are copies. Call it before KeepNote.
func (l *Log) Doubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note.doubted = true
}

// Doubted reports whether the log is a copy that may be old.
func (l *Log) Doubted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.note.doubted
}

// EndDoubt takes in that the log has caught up with a leader's.
func (l *Log) EndDoubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note.doubted = false
}

// RevokeNote takes from a note the right to resume member IDs, since the node has run without it.
func RevokeNote(memory []byte) {
	if n := readNote(memory); n.serial != 0 {
		n.Covered, n.Tenure, n.memory = nil, 0, memory
		n.write()
		n.write() // so that neither half has it
	}
}

// AdoptNote puts a note that was kept elsewhere in a host's memory, unless the one there has seen the disk further along.
func AdoptNote(memory, kept []byte) {
	if n := readNote(kept); n.serial != 0 && !n.generation.Before(readNote(memory).generation) {
		clear(memory) // or a kill could leave one half of each
		n.memory, n.adopted = memory, true
		n.write()
	}
}

// Claim puts a claim in the note.
func (l *Log) Claim(claim rejoin.Claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note.Claim = claim
	l.writeNote()
}

// NoteVouch puts a vouch in the note. It comes before the claim that rests on the vouch.
func (l *Log) NoteVouch(vouch rejoin.Vouch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note.Vouch = vouch
	l.writeNote()
}

// Noted returns the furthest that the disk has been, by its own word or the note's.
func (l *Log) Noted() Generation {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.note.generation
}

// writeNote requires l.mu.
func (l *Log) writeNote() {
	l.note.Written = l.durable
	if l.note.generation.Before(l.synced) {
		l.note.generation = l.synced
	}
	l.note.write()
}
