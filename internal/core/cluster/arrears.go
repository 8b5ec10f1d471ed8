package cluster

import "readgate/internal/net/wire"

// Arrears are the events that partitions with no majority up have yet to save. The leader has copied them
// to later entries of the log, so that it can be cut; see package consensus. A value is never changed.
type Arrears struct {
	// After has, for each partition, the log index after which the copy has all its events, or 0 if it is not in arrears.
	After []uint64
	// Through is the index up to which it has them. The log is not cut past that.
	Through uint64
	// The copy is in the entries from First to Last.
	First, Last uint64
}

// Has reports whether a partition is in arrears. None is if a is nil.
func (a *Arrears) Has(partition int) bool {
	return a != nil && partition < len(a.After) && a.After[partition] != 0
}

// Continues reports whether the copy takes a replica of a partition on from a log index.
func (a *Arrears) Continues(partition int, index uint64) bool {
	return a.Has(partition) && a.After[partition] <= index && index < a.Through
}

// Partitions returns those that are in arrears.
func (a *Arrears) Partitions() (set PartitionSet) {
	for partition := range MaxPartitions {
		if a.Has(partition) {
			set.Add(partition)
		}
	}
	return set
}

// Fields implements wire.Message.
func (a *Arrears) Fields(c *wire.Codec) {
	wire.Ints(c, &a.After)
	wire.Int(c, &a.Through)
	wire.Int(c, &a.First)
	wire.Int(c, &a.Last)
}
