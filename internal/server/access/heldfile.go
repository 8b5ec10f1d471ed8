package access

import (
	"crypto/sha256"
	"os"

	"readgate/internal/net/wire"
	"readgate/internal/storage/durable"
)

const positionsSuffix = ".positions"

// positions say which copies the files of the table and the signers are, so that the leader can confirm them after a restart.
type positions struct {
	copies [len(heldShards)]shardCopy // with no content
	sums   [len(heldShards)]digest
}

func (p *positions) Fields(c *wire.Codec) {
	for i := range p.copies {
		p.copies[i].Fields(c)
		c.Array(p.sums[i][:])
	}
}

// sumOf covers a copy's positions too, so that neither damage nor another file can make an old table pass for a later one.
func sumOf(c shardCopy) digest { return sha256.Sum256(wire.Marshal(&c)) }

// load takes the contents of those two files.
func (s *copies) load(contents [len(heldShards)][]byte) {
	var p positions
	if encoded, _ := os.ReadFile(s.store.file.name + positionsSuffix); wire.Unmarshal(encoded, &p) != nil {
		return
	}
	for i, c := range p.copies {
		if c.doc.Content = contents[i]; sumOf(c) == p.sums[i] {
			s.held[i].keep(c)
			s.store.doubted.Store(true) // no replica may be asked for long, so mend looks at them
		}
	}
}

// save follows the writing of the contents. It leaves a failure to the next call, since a peer or a replica can stand in.
func (s *copies) save(due bool) {
	var p positions
	for i := range s.held {
		p.copies[i] = s.held[i].get()
	}
	versions := heldVersions{p.copies[heldTable].doc.Version, p.copies[heldSigners].doc.Version}
	if !s.areShared() || !due && versions == s.store.file.held {
		return
	}
	for i := range p.copies {
		p.sums[i], p.copies[i].doc.Content = sumOf(p.copies[i]), nil
	}
	if durable.WriteFile(s.store.file.name+positionsSuffix, wire.Marshal(&p), 0o600) == nil {
		s.store.file.held = versions
	}
}
