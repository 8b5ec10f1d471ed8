package gateway

// A Sharer is a read whose goroutine serves other reads too. The usual read waits only for what they
// share. One that has to wait for anything else, or to compute for long, first leaves them.
//
// Only the steps of a Reading and of a Delivery need to know of that. Every other method of a
// Gateway, such as those of a commit, may block, and must be called on a goroutine that can.
type Sharer interface {
	// GoAlone returns once no other request depends on the calling goroutine.
	GoAlone()
}

// GoAlone frees the calling goroutine to block. The sharer is nil if the goroutine has one request.
func GoAlone(s Sharer) {
	if s != nil {
		s.GoAlone()
	}
}

func (r *Reading) goAlone() { GoAlone(r.sharer) }
