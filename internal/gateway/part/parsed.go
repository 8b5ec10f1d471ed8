package part

// Everyone who has read a section of a busy shard asks about its newest version, which mostly differs from the last in one place.
// Parsing takes thirty times as long as hashing. So a text is parsed in stretches, whose headings are kept by their hashes.
//
// A stretch begins at a line that starts with "#" and is a heading. No block is open after such a line, so
// what follows is parsed as it would be in the whole. The stretch before shows that it is one, by taking in that line too.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"
)

const (
	// A text has about maxStretches at most, and they have minStretchBytes at least.
	maxStretches    = 128
	minStretchBytes = 1 << 10
	// maxKeptBytes bounds the headings of one stretch, so that all slots hold 16 MiB at most.
	maxKeptBytes = 16 << 10
)

// headingsOf returns what parseHeadings does for the source from an offset on.
func headingsOf(source []byte, from, minBytes int) (headings []heading) {
	minBytes = max(minBytes, 1<<bits.Len(uint(len(source)/maxStretches))) // which seldom changes as the text grows
	for reach := minBytes; from < len(source); {
		next, end := nextMarkedLine(source, from+reach)
		found := keptHeadings(source[from:end:end])
		if next < len(source) {
			if len(found) == 0 || from+found[len(found)-1].from != next { // it is in a code fence, say
				reach = 2 * (next - from)
				continue
			}
			found = found[:len(found)-1]
		}
		for _, h := range found {
			headings = append(headings, heading{h.level, h.title, from + h.from})
		}
		from, reach = next, minBytes
	}
	return headings
}

// nextMarkedLine returns the first line after an offset that starts with "#", or else the end of the source.
func nextMarkedLine(source []byte, after int) (from, to int) {
	i := bytes.Index(source[min(after, len(source)):], []byte("\n#"))
	if i < 0 {
		return len(source), len(source)
	}
	from = after + i + 1
	return from, (&Text{content: source}).lineAround(from).to
}

type parsed struct {
	source   [sha256.Size]byte
	headings []heading
}

// recentlyParsed has two slots for each stretch to choose from, so that those of one text seldom displace each other.
var recentlyParsed [1024]atomic.Pointer[parsed]

// keptHeadings returns what parseHeadings does. The result is shared.
func keptHeadings(source []byte) []heading {
	hash := sha256.Sum256(source)
	var slots [2]*atomic.Pointer[parsed]
	for i := range slots {
		slots[i] = &recentlyParsed[int(binary.LittleEndian.Uint16(hash[2*i:]))%len(recentlyParsed)]
		if kept := slots[i].Load(); kept != nil && kept.source == hash {
			return kept.headings
		}
	}
	headings, bytes := parseHeadings(source), 0
	for _, h := range headings {
		bytes += int(unsafe.Sizeof(h)) + len(h.title)
	}
	if bytes <= maxKeptBytes {
		slots[rand.IntN(len(slots))].Store(&parsed{hash, headings})
	}
	return headings
}
