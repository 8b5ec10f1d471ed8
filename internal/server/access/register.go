package access

import (
	"slices"
)

// A holder's agents may be alive when it has no token, since they wait for the next. So the table has a
// register of the holders that have had one in the common epoch. Each other epoch lists its own.

// maxRegisterBytes is room for about 20,000 short names.
const maxRegisterBytes = 256 << 10

type register struct {
	Holders []string `json:"holders,omitempty"` // in order
	// Whole is set if it has been kept ever since the common epoch began.
	Whole bool `json:"whole,omitempty"`
}

// openRegister gives the table one, if it has none. A table that has been written without one may have forgotten holders.
func (t *table) openRegister(isNew bool) {
	if t.Register == nil {
		t.Register = &register{Holders: t.describeEpochs()[0].Holders, Whole: isNew}
	}
}

func (r *register) add(holder string) {
	if i, found := slices.BinarySearch(r.Holders, holder); !found {
		r.Holders = slices.Insert(r.Holders, i, holder)
	}
}

// rulesOut reports whether a holder is known to have had no token in the common epoch.
func (r *register) rulesOut(holder string) bool {
	return r != nil && r.Whole && !slices.Contains(r.Holders, holder)
}

// encode returns the table's next content. A register that has outgrown its room is left out, so that it never keeps a token from being issued or revoked.
func (d *draft) encode() ([]byte, error) {
	if size := sizeInList(d.Register); size > min(maxRegisterBytes, d.roomBytes) {
		d.Register = nil
	}
	return d.table.encode()
}
