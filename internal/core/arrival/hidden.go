package arrival

import (
	"slices"
	"time"

	"readgate/internal/base/assert"
)

const (
	// MaxWait is the longest that a commit waits for a hidden entry, so that an upload which has stalled keeps no agent out.
	MaxWait = 2 * time.Second
	// maxLengthChange is by how much a post may differ from a hidden one that it waits for, in
	// its IDs and whatever else a client adds. It is generous because a wrong guess costs only the wait.
	maxLengthChange = 256
)

// Places says where a connection may have keys that the node has not read yet.
type Places struct {
	Body     bool // in the rest of an MCP post
	Pipeline bool // in the requests behind the present one
	// Beyond is set if what has come ends in the middle of one of those, or of the present head, so that the node cannot see what follows.
	Beyond bool
}

// A Hidden entry stands for the keys that a connection may have and the node has not read yet. The
// connection holds it, and replaces it as the node reads on.
type Hidden struct {
	Places
	entry Entry
	shown chan struct{} // closed when it leaves the table
}

// Shown returns a channel that is closed when the entry leaves the table.
func (h *Hidden) Shown() <-chan struct{} { return h.shown }

// Hide enters a connection's hidden keys, under its present request. Call Show once they have been added, or cannot come.
func (t *Table) Hide(e Entry, places Places) *Hidden {
	assert.That(places != Places{}, "a hidden entry hides something")
	assert.That(e.IsPost || !places.Body, "only a post has keys in its body")
	h := &Hidden{places, e, make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sender := range sendersOf(e.Sender, e.Origin) {
		t.hidden[sender] = append(t.hidden[sender], h)
	}
	t.anyHidden.Store(true)
	return h
}

// Show removes a hidden entry, and wakes the commits that wait for it. It may be given nil.
func (t *Table) Show(h *Hidden) {
	if h == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sender := range sendersOf(h.entry.Sender, h.entry.Origin) {
		i := slices.Index(t.hidden[sender], h)
		assert.That(i >= 0, "a hidden entry is shown once")
		if t.hidden[sender] = slices.Delete(t.hidden[sender], i, i+1); len(t.hidden[sender]) == 0 {
			delete(t.hidden, sender)
		}
	}
	t.anyHidden.Store(len(t.hidden) > 0)
	close(h.shown)
}

// AnyHidden reports whether HiddenCopy could find anything.
func (t *Table) AnyHidden() bool { return t.anyHidden.Load() }

// HiddenCopy looks among a sender's hidden entries, except the one of the request's own connection,
// for an earlier copy of a request. It returns that, or nil.
//
// A pipeline counts only just after a stall. At other times the node has read it before any retry can come.
func (t *Table) HiddenCopy(e Entry, sender uint64, own *Hidden, now time.Time) *Hidden {
	stalled := t.JustStalled(now)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.hidden[sender] {
		alike := h.Body && e.IsPost && max(h.entry.Length-e.Length, e.Length-h.entry.Length) <= maxLengthChange
		if (alike || h.Pipeline && stalled) && h != own && h.entry.Span.firstByte < e.Span.firstByte {
			return h
		}
	}
	return nil
}

// A Step is something under way in the node's server, for which a roll call waits.
type Step struct {
	Began time.Time
	Done  <-chan struct{}
}

// ShortPosts returns the posts that could be the notices of some tags' senders, and whose bodies are still to be read.
// Many clients send a head and its body apart.
func (t *Table) ShortPosts(tags []Tag, maxBytes int) (posts []Step) {
	if !t.AnyHidden() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tag := range tags {
		sender, ok := tag.SenderOfNotices()
		if !ok {
			continue
		}
		for _, h := range t.hidden[sender] {
			if h.Body && h.entry.Length <= maxBytes {
				posts = append(posts, Step{t.Time(h.entry.Span.firstByte), h.shown})
			}
		}
	}
	return posts
}
