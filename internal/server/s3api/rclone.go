package s3api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
)

func isRclone(h *http1.Header) bool { return bytes.HasPrefix(h.UserAgent(), []byte("rclone/")) }

const (
	rcloneTimeHeader = "X-Amz-Meta-Mtime"
	rcloneSumHeader  = "X-Amz-Meta-Md5chksum"
)

// uploadsLikeRclone goes by the metadata. A program that sends back what a HeadObject gave it has the sum too.
func uploadsLikeRclone(h *http1.Header) bool {
	return len(h.Peek(rcloneTimeHeader)) > 0 && len(h.Peek(rcloneSumHeader)) == 0
}

// rcloneTime returns the header from which rclone takes an object's date. With Last-Modified
// alone it could not tell two versions apart that have one size and are from the same second.
// It compares no sums if the dates are equal, as those of one commit are. So the digits below a millisecond come from the content's sum.
func rcloneTime(written time.Time, sum []byte) (name, value string) {
	written = written.Truncate(time.Millisecond).Add(time.Duration(binary.BigEndian.Uint32(sum)) % time.Millisecond)
	return rcloneTimeHeader, fmt.Sprintf("%d.%09d", written.Unix(), written.Nanosecond())
}

// skipSettingTime serves the copy onto itself by which rclone sets the date of an unchanged object. No date is kept,
// so that is a HEAD and no commit. But the run is one that writes, so its reads replace nothing.
func skipSettingTime(x *edge.Exchange) *api.Problem {
	gatewayOf(x).NoteToolWrite(x.Caller.Session)
	endToolWrite(x, nil)
	return x.Read(edge.Read{Shard: x.Event.Shard, Glance: true, Show: sendObject})
}

// sendUnchanged answers that copy.
func sendUnchanged(x *edge.Exchange, doc readgate.ShownDocument, written time.Time) *api.Problem {
	if given := x.OneWrite()[0].ContentType; given != "" && given != cmp.Or(doc.ContentType, edge.TextType) {
		return api.Problemf(readgate.PreconditionFailed, "Nothing was written, because the object's type is not the one that rclone gave with its new date: upload it to change its type, or else run the command again.")
	}
	x.Begin(http.StatusOK)
	x.Answer.SetVersion(doc.Version)
	x.Send(ContentType, Copied(doc.Version, written))
	return nil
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
		conns = slices.DeleteFunc(slices.Clone(conns), (*http1.Conn).Ended)
		r.conns.PutSparing(session, append(conns[max(0, len(conns)+1-maxRejectedConns):], c), anyOpen)
	}
}

func anyOpen(conns []*http1.Conn) bool {
	return slices.ContainsFunc(conns, func(c *http1.Conn) bool { return !c.Ended() })
}

// retrying reports whether one of them is still open.
func (r *rejectedRclones) retrying(session string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	conns, _ := r.conns.Get(session)
	open := anyOpen(conns)
	if !open {
		r.conns.Delete(session)
	}
	return open
}

// startsOver notes a request of rclone's, and reports whether it begins to list a folder in which the connection's last request lay.
// A listing that is to be shown goes from a folder to what is in it. So this one is a retry's, or that by which cat or delete finds one object.
func (c *connNotes) startsOver(r *Request) bool {
	last := c.last
	c.last = r.Path()
	return r.BeginsListing() && strings.HasPrefix(last, c.last)
}

// reportDeleted comes before a listing. rclone never sends a GET for an object that is gone. It sends a HEAD, lists the folder
// of that name, and succeeds with nothing to do. If the session's read of the object is stale, that listing fails
// with the news instead. The model then sees it, so it counts as a fetch.
func reportDeleted(x *edge.Exchange) *api.Problem {
	r, shard := frontOf(x), notesOf(x).absent
	if shard == "" || shard+"/" != r.Name() {
		notesOf(x).absent = ""
		return nil
	}
	if news, p := x.Caller.FetchDeletion(x.Ctx, shard); !news {
		return p
	}
	return r.Deleted()
}
