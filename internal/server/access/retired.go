package access

import (
	"context"
	"slices"

	"readgate"
)

// IsTable reports whether a shard is the table of tokens.
func IsTable(shard string) bool { return shard == tableShard }

func (t *table) retiredEpochs() (retired []readgate.Epoch) {
	for epoch := range t.Epochs.Last { // which is itself in use
		if t.Epochs.inUse(epoch) == nil {
			retired = append(retired, epoch)
		}
	}
	return retired
}

// RetiredSince reports whether an epoch has been retired since the table of tokens had some content, which is nil if there was none.
func RetiredSince(ctx context.Context, content []byte, latest func(context.Context, string) (readgate.Document, readgate.Position, error)) (bool, error) {
	before, err := decodeTable(readgate.Document{Exists: content != nil, Content: content})
	if err != nil {
		return false, err
	}
	doc, _, err := latest(ctx, tableShard)
	if err != nil {
		return false, err
	}
	now, err := decodeTable(doc)
	return err == nil && !slices.Equal(before.retiredEpochs(), now.retiredEpochs()), err
}

// A RestoredTable is the table of tokens that a restore loads.
type RestoredTable struct {
	Shard string
	// Content is nil if there is no table.
	Content []byte
	// Retired are all the epochs that it shows as retired, and Late those of them that the backup's own table did not.
	Retired, Late []readgate.Epoch
}

// Reconcile returns a backup's table, with each epoch retired whose keys the backup lacks since it was retired while that was taken.
func Reconcile(content []byte, dropped []readgate.Epoch) (RestoredTable, error) {
	t, err := decodeTable(readgate.Document{Exists: content != nil, Content: content})
	if err != nil {
		return RestoredTable{}, err
	}
	restored, known := RestoredTable{Shard: tableShard, Content: content}, t.retiredEpochs()
	for _, epoch := range slices.Compact(slices.Sorted(slices.Values(dropped))) {
		if _, ok := slices.BinarySearch(known, epoch); !ok {
			restored.Late, t.Epochs.Last = append(restored.Late, epoch), max(t.Epochs.Last, epoch)
		}
	}
	for _, epoch := range restored.Late {
		if err := (&draft{table: t}).retireEpoch(epoch); err != nil {
			return restored, err
		}
	}
	if restored.Retired = t.retiredEpochs(); len(restored.Late) > 0 {
		restored.Content, err = t.encode()
	}
	return restored, err
}
