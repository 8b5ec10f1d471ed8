package httpapi

import (
	"bytes"
	"crypto/md5" //nolint:gosec // rclone's choice
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/http1"
	"readgate/internal/server/s3api"
)

// When a write fails, rclone runs its whole command again, twice, with no model in between. For a folder that begins
// with a listing, which would replace the stale one (rule 4), and the old plan would be accepted at the second attempt.
//
// A listing that a model asks for looks the same, but comes from a new process. So rclone's listings
// replace nothing while the process that was rejected still has its connection open.

func isRclone(h *http1.Header) bool { return bytes.HasPrefix(h.UserAgent(), []byte("rclone/")) }

// rcloneTime returns the header from which rclone takes an object's date. With Last-Modified
// alone it could not tell two versions apart that have one size and are from the same second.
func rcloneTime(written time.Time) (name, value string) {
	return "X-Amz-Meta-Mtime", fmt.Sprintf("%d.%09d", written.Unix(), written.Nanosecond())
}

// rcloneSum returns the header from which rclone takes an object's MD5, since the ETag is none. Without it --checksum would compare only sizes.
func (x *exchange) rcloneSum(content []byte) (name, value string) {
	if len(content) > admission.SmallBytes {
		x.GoAlone()
	}
	sum := md5.Sum(content) //nolint:gosec // rclone's choice
	return "X-Amz-Meta-Md5chksum", base64.StdEncoding.EncodeToString(sum[:])
}

// maxRejectedConns is how many of a session's are kept. One is enough while it stays open.
const maxRejectedConns = 8

// rejectedRclones has, by session, the connections on which rclone has been sent a rejection.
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
// One attempt at a command goes from a folder to what is in it. So this shows a retry also at a node that knows nothing
// of the rejection, to which a balancer has given another of the process's connections.
func (c *conn) startsOver(r *s3api.Request) bool {
	last := c.last
	c.last = r.Path()
	return r.BeginsListing() && strings.HasPrefix(last, c.last)
}

// fetchAbsence comes before a listing. rclone never sends a GET for an object that is gone, so no command could replace a stale
// read of one. Asked to get it, rclone sends a HEAD, and then lists the folder of that name. The two together count as the fetch.
// The HEAD with which it begins a write is followed by no such listing.
func (x *exchange) fetchAbsence() {
	shard := x.conn.absent
	if x.conn.absent = ""; shard != "" && shard+"/" == x.target.s3.Name() {
		x.caller.ConfirmAbsent(x.ctx, shard)
	}
}
