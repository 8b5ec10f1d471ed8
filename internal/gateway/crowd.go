package gateway

import "readgate"

// crowd returns the sign, if there is one, that an accepted commit came from one of several
// agents under one name. Only a write of the whole shard counts, since edits and appends
// are made on the current text and lose nothing.
func (c *commit) crowd() *readgate.Crowd {
	for _, t := range c.targets {
		if reads := t.subject.reads; t.subject.replaced && len(reads) == 1 && reads[0].Crowd > 0 {
			return &readgate.Crowd{Shard: t.Shard, Writes: int(reads[0].Crowd)}
		}
	}
	return nil
}
