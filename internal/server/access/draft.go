package access

import (
	"encoding/json"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/sequencer"
)

// A draft is the next version of the table. A method that returns an error has changed nothing.
type draft struct {
	*table
	isNew     bool // the cluster has had no table
	roomBytes int
	ended     []sequencer.Token // the tokens that this version revokes or retires
	signers   []*Signer         // of those that it issues
	reseals   bool              // it retires a token, under which the signers may be sealed
	orders    bool              // it is to become the table's Ordered
}

// newDraft starts from a version's content, less the tokens that expired long ago.
func newDraft(content []byte, version readgate.Position) (*draft, error) {
	t, err := decodeTable(readgate.Document{Exists: content != nil, Content: content})
	if err != nil {
		return nil, err
	}
	isNew := content == nil
	t.openRegister(isNew)
	t.Edition = max(t.Edition, version) + 1 // a mere count would go back when the end of the log is lost
	t.Ordered = min(t.Ordered, version)
	longAgo := time.Now().Add(-expiredRetention)
	t.Entries = slices.DeleteFunc(t.Entries, func(e entry) bool { return e.Expired(longAgo) })
	needed := *t
	needed.Register = nil // which gets only the room that is left over
	content, err = needed.encode()
	const keysBytes = 160 // for the lists and numbers that are empty so far
	return &draft{table: t, isNew: isNew, roomBytes: readgate.MaxShardBytes - len(content) - keysBytes}, err
}

// sizeInList returns how many bytes an item takes in one of the table's lists.
func sizeInList(item any) int {
	encoded, _ := json.Marshal(item) // an error shows when the whole table is encoded
	return len(encoded) + len(",")
}

var errTableFull = &readgate.Refusal{
	Code:   readgate.TooLarge,
	Detail: "The table of tokens is full, so nothing was changed: revoke some, or let one token serve many sessions.",
}

// rotationBytes is room that only issuers' new keys and retired admin tokens may take, so that a launcher which fills the table stops no rotation.
const rotationBytes = 64 << 10

func (d *draft) makeRoomFor(item any) error { return d.take(sizeInList(item), rotationBytes) }

// take takes room if some more is spare. It drops the expired tokens if they are in the way. They are kept only to say why they are refused.
func (d *draft) take(size, spare int) error {
	if size+spare > d.roomBytes {
		now, freed := time.Now(), 0
		inForce := slices.DeleteFunc(slices.Clone(d.Entries), func(e entry) bool {
			if e.Expired(now) {
				freed += e.storedBytes()
			}
			return e.Expired(now)
		})
		if size+spare > d.roomBytes+freed {
			return errTableFull
		}
		d.Entries, d.roomBytes = inForce, d.roomBytes+freed
	}
	d.roomBytes -= size
	return nil
}

func (d *draft) find(id string) int {
	return slices.IndexFunc(d.Entries, func(e entry) bool { return e.ID == id })
}

func (d *draft) issue(e entry, signers ...*Signer) error {
	err := d.makeRoomFor(e)
	if err != nil {
		return err
	}
	d.Entries, d.signers = append(d.Entries, e), append(d.signers, signers...)
	d.orders = d.orders || e.Trust != nil
	if d.Register != nil && e.Epoch == d.Epochs.Common {
		d.Register.add(e.Holder)
	}
	return nil
}

func (d *draft) revoke(id string) error {
	i := d.find(id)
	if i < 0 {
		return ErrUnknownToken
	}
	d.end(d.Entries[i])
	d.Entries = slices.Delete(d.Entries, i, i+1)
	return nil
}

// end accounts for an entry that is being deleted.
func (d *draft) end(e entry) {
	d.ended = append(d.ended, tokenOf(digest(e.SHA256)))
	d.roomBytes += e.storedBytes()
	d.orders = d.orders || e.Trust != nil
}

func (e entry) storedBytes() int {
	e.Suspended = false // which its list says
	return sizeInList(e)
}

func (d *draft) resume(ids []string) error {
	if slices.ContainsFunc(ids, func(id string) bool { return d.find(id) < 0 }) {
		return ErrUnknownToken
	}
	for _, id := range ids {
		d.Entries[d.find(id)].Suspended = false
	}
	return nil
}

func (d *draft) resumeAll() error {
	for i := range d.Entries {
		d.Entries[i].Suspended = false
	}
	return nil
}

func (t *table) hasRetired(sum digest) bool {
	return slices.ContainsFunc(t.Retired, func(other []byte) bool { return digest(other) == sum })
}

func (d *draft) retire(sum digest) error {
	d.reseals = true
	switch {
	case d.hasRetired(sum):
		return nil
	case slices.ContainsFunc(d.Entries, func(e entry) bool { return digest(e.SHA256) == sum }):
		return errRetiresIssued
	}
	err := d.take(sizeInList(sum[:]), 0)
	if err == nil {
		d.Retired, d.ended = append(d.Retired, sum[:]), append(d.ended, tokenOf(sum))
	}
	return err
}
