package admission

import (
	"context"
	"sync"
	"time"
)

// A large upload asks for its work only once it has arrived, and a refusal would then be late. So it
// is refused before it is read if the queue for that work is too long, counting the other uploads
// that are on their way to it.
//
// A burst of small requests is queued whole until the queue's speed is known, since a node serves
// thousands of them in that time. Sixty large uploads are more than it can store by their deadlines.

// assumedUploadRate is the bytes a second that a node is taken to store, until that has been measured.
const assumedUploadRate = 64 << 20

// expectedUploadWait returns how long an upload that began now would wait for its work.
func (p *pool) expectedUploadWait(pass *Pass, bytes int64) time.Duration {
	wait, coming := p.expectedWait(pass, bytes), p.coming.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.node.queued > 0 && p.node.measured() {
		return wait + p.node.timeFor(coming)
	}
	return max(wait, time.Duration(p.node.queued+coming)*time.Second/assumedUploadRate)
}

// maxUnsureBytes is the most that an upload of unknown length may hold without having room for its limit.
const maxUnsureBytes = 1 << 20

// HoldSoFar makes the charge for an upload of unknown length the size that it has reached, and reports
// whether it could. If not, call HoldUpload with the most that it may reach: uploads that each waited
// for a little more could fill the memory with none of them able to finish.
func (p *Pass) HoldSoFar(bytes int) bool {
	if p.free() || p.promised {
		return true
	}
	return bytes <= maxUnsureBytes && p.tryMoreBuffers(int64(bytes)-p.buffers.node) == nil
}

// HoldUpload is Hold for the whole body of a commit. Only the first call counts.
// One of unknown length gets memory for the most that it may take, but is expected to bring only the likely work.
func (p *Pass) HoldUpload(ctx context.Context, bytes, likelyBytes int, beforeWaiting func()) error {
	if p.free() || p.promised {
		return nil
	}
	if err := p.Keep(p.Held()); err != nil { // it may not wait for buffers while it holds some
		return err
	}
	p.Holding(0)
	p.Committing()
	c, pool := p.controller, &p.controller.work[sizeOf(bytes)]
	cost := pool.workOf(likelyBytes).node
	_, longest := p.timeout(ctx, cost)
	pool.uploading.Lock()
	if c.buffers.expectedWait(p, int64(bytes))+pool.expectedUploadWait(p, cost) > longest {
		pool.uploading.Unlock()
		return c.refuse(ctx)
	}
	// One that waits for its own session's share is in nobody's way, and nor is one that comes slowly.
	if c.buffers.ofSession(p.slot).Load() < c.buffers.share {
		pool.coming.Add(cost)
		arrived := sync.OnceFunc(func() { pool.coming.Add(-cost) })
		slow := time.AfterFunc(minSample, arrived)
		p.uploaded = func() { slow.Stop(); arrived() }
	}
	pool.uploading.Unlock()
	p.promised = true
	return p.Hold(ctx, bytes, beforeWaiting)
}

// endUpload takes the request out of those that are on their way to a queue. It comes only once the
// request is in that queue or past it, so that no newcomer finds it in neither place.
func (p *Pass) endUpload() {
	if !p.free() && p.uploaded != nil {
		p.uploaded()
		p.uploaded = nil
	}
}
