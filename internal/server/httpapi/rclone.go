package httpapi

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/s3api"
)

func isRclone(h *http1.Header) bool { return bytes.HasPrefix(h.UserAgent(), []byte("rclone/")) }

const rcloneTimeHeader = "X-Amz-Meta-Mtime"

// rcloneTime returns the header from which rclone takes an object's date. With Last-Modified
// alone it could not tell two versions apart that have one size and are from the same second.
func rcloneTime(written time.Time) (name, value string) {
	return rcloneTimeHeader, fmt.Sprintf("%d.%09d", written.Unix(), written.Nanosecond())
}

// maxRejectedConns is how many of a session's are kept. One is enough while it stays open.
const maxRejectedConns = 8

// rejectedRclones has, by session, the connections on which rclone has been sent a rejection. It is for those that
// followCommand cannot follow. rclone runs a failed command again by itself, so the session's listings replace nothing while one is open.
type rejectedRclones struct {
	mu    sync.Mutex
	conns recent.Map[string, []*http1.Conn]
}

func (r *rejectedRclones) noteRejection(session string, c *http1.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if conns, _ := r.conns.Get(session); !slices.Contains(conns, c) {
		r.conns.Put(session, append(conns[max(0, len(conns)+1-maxRejectedConns):], c))
	}
}

// retrying reports whether one of them is still open.
func (r *rejectedRclones) retrying(session string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	conns, _ := r.conns.Get(session)
	open := slices.ContainsFunc(conns, func(c *http1.Conn) bool { return !c.Ended() })
	if !open {
		r.conns.Delete(session)
	}
	return open
}

// startsOver notes a request of rclone's, and reports whether it begins to list a folder in which the connection's last request lay.
// A listing that is to be shown goes from a folder to what is in it. So this one is a retry's, or that by which cat or delete finds one object.
func (c *conn) startsOver(r *s3api.Request) bool {
	last := c.last
	c.last = r.Path()
	return r.BeginsListing() && strings.HasPrefix(last, c.last)
}

// reportDeleted comes before a listing. rclone never sends a GET for an object that is gone. It sends a HEAD, lists the folder
// of that name, and succeeds with nothing to do. If the session's read of the object is stale, that listing fails
// with the news instead. The model then sees it, so it counts as a fetch.
func (x *exchange) reportDeleted() *api.Problem {
	r, shard := x.target.s3, x.conn.absent
	if shard == "" || shard+"/" != r.Name() {
		x.conn.absent = ""
		return nil
	}
	if news, p := x.caller.FetchDeletion(x.ctx, shard); !news {
		return p
	}
	return r.Deleted()
}
