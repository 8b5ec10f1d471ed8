package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

const (
	// anchorBytes is the shortest passage worth keeping between two edits.
	anchorBytes = 32
	// nearBytes is how far from its expected place an anchor is sought first.
	nearBytes = 128
	// maxCandidates bounds the occurrences of one anchor that are compared.
	maxCandidates = 8
	// blockBytes is the stride at which equal text is skipped.
	blockBytes = 512
)

// Make returns a delta that turns base into target, or false if it found none
// within maxBytes. The delta shares no memory with the inputs.
func Make(base, target []byte, maxBytes int) (d []byte, ok bool) {
	return Append(nil, base, target, maxBytes)
}

// Append is Make, but appends the delta to buf.
func Append(buf, base, target []byte, maxBytes int) (_ []byte, ok bool) {
	if max(len(base), len(target)) > readgate.MaxShardBytes {
		return nil, false
	}
	m := maker{edits: wire.Writer(buf), spareBytes: min(maxBytes, 2*readgate.MaxShardBytes)}
	if !m.diff(base, target) {
		return nil, false
	}
	// The header is made last, which spares a rewrite the checksum. It is then moved to the front.
	edited := len(m.edits.Buffer())
	h := header{targetBytes: uint32(len(target)), checksum: ChecksumOf(target)}
	h.Fields(&m.edits)
	all := m.edits.Buffer()
	if len(all)-len(buf) > maxBytes {
		return nil, false
	}
	var front [maxHeaderBytes]byte
	n := copy(front[:], all[edited:])
	return slices.Insert(all[:edited], len(buf), front[:n]...), true
}

type maker struct {
	edits      wire.Codec
	keepBytes  int // of the base, since the last edit
	spareBytes int // that may still be inserted
}

// diff trims what the two texts share at either end, splits the rest at a
// passage that both hold, and does the same to each side. It builds no index of
// the base, so its cost follows the number of edits more than the text's size.
func (m *maker) diff(base, target []byte) bool {
	head := commonPrefix(base, target)
	base, target = base[head:], target[head:]
	tail := commonSuffix(base, target)
	base, target = base[:len(base)-tail], target[:len(target)-tail]
	if len(target)-len(base) > m.spareBytes {
		return false
	}

	m.keepBytes += head
	var ok bool
	if b, t, found := m.split(base, target); found {
		ok = m.diff(base[:b], target[:t]) && m.diff(base[b:], target[t:])
	} else {
		ok = m.replace(len(base), target)
	}
	m.keepBytes += tail
	return ok
}

func (m *maker) replace(dropBytes int, insert []byte) bool {
	if dropBytes == 0 && len(insert) == 0 {
		return true
	}
	if m.spareBytes -= len(insert); m.spareBytes < 0 {
		return false
	}
	e := edit{uint32(m.keepBytes), uint32(dropBytes), insert}
	e.Fields(&m.edits)
	m.keepBytes = 0
	return true
}

// split finds offsets at which base and target hold the same passage. It tries
// only a few anchors, which is what makes it give up quickly on a rewrite.
func (m *maker) split(base, target []byte) (b, t int, found bool) {
	if min(len(base), len(target)) < anchorBytes {
		return 0, 0, false
	}
	// An anchor is expected between where it would be if all of the change in
	// length came after it and where it would be if all came before. Each byte
	// further away takes one more inserted byte, so spareBytes bounds the search.
	shrink := len(base) - len(target)
	for _, eighths := range [...]int{4, 2, 6, 1, 7} {
		t = (len(target) - anchorBytes) * eighths / 8
		for _, reach := range [...]int{min(nearBytes, m.spareBytes), m.spareBytes} {
			from := max(0, t+min(0, shrink)-reach)
			to := min(len(base), t+max(0, shrink)+reach+anchorBytes)
			if b, found = bestMatch(base, from, to, target, t); found {
				return b, t, true
			}
		}
	}
	return 0, 0, false
}

// bestMatch finds the anchor at target[t:] in base[from:to]. In repetitive text
// it prefers the occurrence whose surroundings agree the furthest.
//
// Every occurrence has one of the anchor's words at some multiple of stride, so only those places are looked at.
// bytes.Index would stop at each occurrence of the first letter, and take five times as long to find nothing in prose.
func bestMatch(base []byte, from, to int, target []byte, t int) (b int, found bool) {
	const wordBytes, stride = 8, anchorBytes - 8 + 1
	hash := func(text []byte) uint64 { return binary.LittleEndian.Uint64(text) * 0x9e3779b97f4a7c15 >> 55 }
	anchor := target[t : t+anchorBytes]
	var offsets [1 << 9]uint32 // for each hash, a bit for each offset at which the anchor has such a word
	for offset := range stride {
		offsets[hash(anchor[offset:])] |= 1 << offset
	}
	longest, candidates := 0, 0
	for word := from + stride - 1; word+wordBytes <= to && candidates < maxCandidates; word += stride {
		for set := offsets[hash(base[word:word+wordBytes])]; set != 0 && candidates < maxCandidates; {
			offset := bits.Len32(set) - 1
			set &^= 1 << offset
			if at := word - offset; bytes.HasPrefix(base[at:to], anchor) {
				candidates++
				if n := commonSuffix(base[:at], target[:t]) + commonPrefix(base[at:], target[t:]); n > longest {
					b, longest = at, n
				}
			}
		}
	}
	return b, longest > 0
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for step := blockBytes; step > 0; step /= 8 {
		for n+step <= limit && bytes.Equal(a[n:n+step], b[n:n+step]) {
			n += step
		}
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for step := blockBytes; step > 0; step /= 8 {
		for n+step <= limit && bytes.Equal(a[len(a)-n-step:len(a)-n], b[len(b)-n-step:len(b)-n]) {
			n += step
		}
	}
	return n
}
