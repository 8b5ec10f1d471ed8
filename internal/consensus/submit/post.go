package submit

import "readgate/internal/core/sequencer"

// Posts that follow each other share one Ops, and so its memory. That ends
// while the queue is long, so that maxQueuedOps still bounds their number.
const maxSharingPosts = 256

// Post submits an operation whose result nobody waits for. It is placed after
// any that this client was given earlier, unless the node stops or is overrun.
func (c *Client) Post(op *sequencer.Op) {
	if c.addToLastPost(op) {
		return
	}
	w := c.waiters.Get().(*Ops)
	w.posted, w.then = true, func() {
		w.Reset()
		c.waiters.Put(w)
	}
	c.enqueue(w.Add(op), false)
}

func (c *Client) addToLastPost(op *sequencer.Op) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 || len(c.queue) > maxSharingPosts {
		return false
	}
	last := c.queue[len(c.queue)-1]
	if !last.posted || last.resent || last.split.Count >= maxSharingPosts {
		return false
	}
	last.Add(op)
	return true
}
