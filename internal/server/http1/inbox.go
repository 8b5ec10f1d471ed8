package http1

import "sync"

// inboxBytes holds a batch of usual requests, besides the room that each Receive must find.
const inboxBytes = 256 << 10

var spareInboxes = sync.Pool{New: func() any { return new([inboxBytes]byte) }}

// An Inbox has the first bytes of several connections' requests, one after the other. So all of them
// can be received before any is parsed. The zero value is empty, and it may be moved by assignment.
type Inbox struct {
	memory     *[inboxBytes]byte
	takenBytes int
}

// HasRoom reports whether another request can be received. Its head may follow as many bytes of blank lines.
func (in *Inbox) HasRoom() bool { return in.takenBytes <= inboxBytes-2*MaxHeadBytes }

// Empty gives back the memory. Call it once ReadHead has been called for each request that was received.
func (in *Inbox) Empty() {
	if in.memory != nil {
		spareInboxes.Put(in.memory)
	}
	*in = Inbox{}
}

// take reads what has come. TLS gives one record to each read. The result has no spare capacity, so that an append cannot reach the next request.
func (in *Inbox) take(from *input) ([]byte, error) {
	if in.memory == nil {
		in.memory = spareInboxes.Get().(*[inboxBytes]byte)
	}
	room := in.memory[in.takenBytes:][:MaxHeadBytes]
	n, err := from.Read(room)
	for more := n; more > 0 && n < len(room) && err == nil && from.records != nil && from.paced != nil; n += more {
		more, err = from.Read(room[n:])
	}
	if in.takenBytes += n; n == 0 {
		return nil, err
	}
	return room[:n:n], err
}
