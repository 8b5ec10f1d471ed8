package delta

import (
	"slices"

	"readgate/internal/net/wire"
)

// A Splice replaces the bytes of some content from one offset up to another.
type Splice struct {
	From, To int
	Text     []byte
}

// Apply makes the splice in content itself, if that has the capacity. It also returns the delta that does so.
//
// Given the content's checksum, it takes no time for the content that it keeps, if it appends or keeps the length.
func (s Splice) Apply(content []byte, sum Checksum) (target []byte, targetSum Checksum, d []byte) {
	sum = sum.after(content, s)
	if target = content; s.To-s.From == len(s.Text) {
		copy(target[s.From:], s.Text)
	} else {
		target = slices.Replace(content, s.From, s.To, s.Text...)
	}
	if sum == 0 {
		sum = ChecksumOf(target)
	}
	c := wire.Writer(make([]byte, 0, 3*maxHeaderBytes+len(s.Text)))
	(&header{uint32(len(target)), sum}).Fields(&c)
	(&edit{uint32(s.From), uint32(s.To - s.From), s.Text}).Fields(&c)
	return target, sum, c.Buffer()
}
