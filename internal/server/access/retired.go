package access

import "readgate"

// RetiredEpochs returns those that a shard shows as retired, if it is the table of tokens.
func RetiredEpochs(shard string, content []byte) (retired []readgate.Epoch, err error) {
	if shard != tableShard {
		return nil, nil
	}
	t, err := decodeTable(readgate.Document{Exists: true, Content: content})
	if err != nil {
		return nil, err
	}
	for epoch := range t.Epochs.Last { // which is itself in use
		if t.Epochs.inUse(epoch) == nil {
			retired = append(retired, epoch)
		}
	}
	return retired, nil
}
