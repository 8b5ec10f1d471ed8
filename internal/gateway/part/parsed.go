package part

// Everyone who has read a section of a busy shard asks about its newest version, and parsing that takes
// fifty times as long as hashing it. So the headings of recent texts are kept, by the hash of the text.

import (
	"crypto/sha256"
	"sync/atomic"
	"unsafe"
)

// maxKeptBytes bounds the headings of one text, so that all slots hold 8 MiB at most.
const maxKeptBytes = 32 << 10

type parsed struct {
	source   [sha256.Size]byte
	headings []heading
}

var recentlyParsed [256]atomic.Pointer[parsed]

// headingsOf returns what parseHeadings does. The result is shared.
func headingsOf(source []byte) []heading {
	hash := sha256.Sum256(source)
	slot := &recentlyParsed[hash[0]]
	if kept := slot.Load(); kept != nil && kept.source == hash {
		return kept.headings
	}
	headings, bytes := parseHeadings(source), 0
	for _, h := range headings {
		bytes += int(unsafe.Sizeof(h)) + len(h.title)
	}
	if bytes <= maxKeptBytes {
		slot.Store(&parsed{hash, headings})
	}
	return headings
}
