package check

import "time"

// lostAfter is how long an answer can go unacknowledged before its server may take it back.
const lostAfter = 500 * time.Millisecond

// mayBeTakenBack reports whether a read of version 0 may stand in for what a fetch replaced.
// Its client dropped the answer, or a fault held that up for so long that it seemed lost.
func (m *memory) mayBeTakenBack(r *read) bool {
	return r.write == nil && (m.row(r.op).flag || r.whole && !m.Strict && r.end-r.start >= int64(lostAfter))
}
