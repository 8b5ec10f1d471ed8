package delta

import (
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A Patch is a delta whose header has been read.
type Patch struct {
	// Size and Checksum are its target's.
	Size     int
	Checksum Checksum
	edits    []byte
}

// Parse reads a delta's header.
func Parse(d []byte) (Patch, error) {
	var h header
	c := wire.Reader(d)
	h.Fields(&c)
	p := Patch{int(h.targetBytes), h.checksum, c.Buffer()}
	if c = wire.Reader(d[:len(d)-len(p.edits)]); p.Size > readgate.MaxShardBytes {
		return Patch{}, ErrMismatch
	}
	if h.Fields(&c); c.Finish() != nil {
		return Patch{}, ErrMismatch
	}
	return p, nil
}

// Appends reports whether the patch keeps all of a base of some size where it is.
func (p *Patch) Appends(baseBytes int) bool {
	var first edit
	c := wire.Reader(p.edits)
	first.Fields(&c)
	return int(first.keepBytes) == baseBytes
}

// InPlace turns content into the patch's target, for which it must have the capacity. sum is the content's.
// If it fails the content is lost, unless the patch only appends.
func (p *Patch) InPlace(content []byte, sum Checksum) error {
	splices := make([]Splice, 0, 16)
	c, end, growth := wire.Reader(p.edits), 0, 0
	for len(c.Buffer()) > 0 && end <= len(content) {
		var e edit
		e.Fields(&c)
		from := end + int(e.keepBytes)
		end, growth = from+int(e.dropBytes), growth+len(e.insert)-int(e.dropBytes)
		splices = append(splices, Splice{from, end, e.insert})
	}
	if c.Finish() != nil || end > len(content) || len(content)+growth != p.Size {
		return ErrMismatch
	}
	if len(splices) == 1 {
		sum = sum.after(content, splices[0])
	} else {
		sum = 0
	}

	// Each passage that is kept moves once. Those that move right go last first, and then those that
	// move left first first, so none overwrites one that has yet to move.
	room := content[:max(len(content), p.Size)]
	end = len(content)
	for _, s := range slices.Backward(splices) {
		if growth > 0 {
			copy(room[s.To+growth:], room[s.To:end])
		}
		end, growth = s.From, growth-len(s.Text)+s.To-s.From
	}
	for i, s := range splices {
		copy(room[s.From+growth:], s.Text)
		if end = len(content); i+1 < len(splices) {
			end = splices[i+1].From
		}
		if growth += len(s.Text) - (s.To - s.From); growth < 0 {
			copy(room[s.To+growth:], room[s.To:end])
		}
	}

	if sum == 0 {
		sum = ChecksumOf(room[:p.Size])
	}
	if sum != p.Checksum {
		return ErrMismatch
	}
	return nil
}
