package s3api

// Command-line tools send requests that no model asked for, and that none sees. See gateway.Command.

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // the tools' choice
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
)

// defaultToolExit is less than the shortest idleness after which rclone or s3cmd is likely to be set to close a connection.
const defaultToolExit = 750 * time.Millisecond

// connNotes is the edge.Client.Notes of a connection that has had a request for S3.
type connNotes struct {
	notS3cmd bool   // see noteRejection
	absent   string // see reportDeleted
	last     string // see startsOver
}

func notesOf(x *edge.Exchange) *connNotes {
	client := x.Client()
	if client.Notes == nil {
		client.Notes = new(connNotes)
	}
	return client.Notes.(*connNotes)
}

func isAWSCLI(h *http1.Header) bool { return bytes.HasPrefix(h.UserAgent(), []byte("aws-cli/")) }

// mayBeS3cmd holds for all of its requests, whatever its options.
func mayBeS3cmd(h *http1.Header) bool {
	return len(h.UserAgent()) == 0 && bytes.Contains(h.Peek("Authorization"), []byte(",SignedHeaders="))
}

// isS3cmd goes by its habits, since it gives no name. A program that signs by hand
// may spell its signature alike, but seldom puts that before a header which it covers.
func isS3cmd(h *http1.Header) bool {
	if !mayBeS3cmd(h) {
		return false
	} else if len(h.Peek("X-Amz-Meta-S3cmd-Attrs")) > 0 {
		return true
	} else if string(h.Peek("Accept-Encoding")) != "identity" || h.IsPut() && len(h.Peek("X-Amz-Storage-Class")) == 0 {
		return false
	}
	var names []string
	for name := range h.All() {
		if name := strings.ToLower(string(name)); name == "authorization" || strings.HasPrefix(name, "x-amz-") {
			names = append(names, name)
		}
	}
	// It sorts them when it transfers a file.
	return slices.IsSorted(names) || strings.HasSuffix(strings.Join(names, " "), "x-amz-date authorization x-amz-content-sha256")
}

// Version 2 of the AWS CLI names its command. Some list only to find what to copy or remove.
var (
	namesCommand = regexp.MustCompile(`\bcommand[/#]`)
	transfers    = regexp.MustCompile(`command[/#]s3\.(sync|cp|mv|rm)\b`)
)

// sightOf says whether a tool shows a listing. rclone's are all alike. The others' transfers list with no delimiter.
func sightOf(r *front, h *http1.Header) gateway.Sight {
	switch {
	case transfers.Match(h.UserAgent()):
		return gateway.Unseen
	case namesCommand.Match(h.UserAgent()), r.IsShallow() && !r.fromRclone:
		return gateway.Seen
	}
	return gateway.MaybeSeen
}

// isUnseenListing reports whether a listing is known to be a tool's own, or may be one whose run cannot be followed.
func isUnseenListing(x *edge.Exchange) bool {
	r := frontOf(x)
	return r.startsOver || r.NeedsKeepAlives || x.Client().Command.Load() == nil && r.endpoint.rclones.retrying(x.Caller.Session)
}

// noteTool finds out what a command-line tool is doing, also in a request that will not be identified.
func noteTool(x *edge.Exchange) {
	r, h := frontOf(x), x.Req.Header
	if r.fromTool = r.fromRclone || isAWSCLI(h) || r.fromS3cmd && !notesOf(x).notS3cmd; !r.fromTool {
		return
	}
	r.toolWrites = !h.IsGet() && !h.IsHead()
	if r.Operation == ListObjects {
		r.Sight = sightOf(r, h)
	}
	if command := x.Client().Command.Load(); command != nil && r.toolWrites {
		command.NoteWrite()
	}
}

// followCommand takes the end of a tool's connection for that of its run. That
// is not so if a proxy owns the connection, or if the tool opens one for each request.
func followCommand(x *edge.Exchange) {
	r, h := frontOf(x), x.Req.Header
	r.NeedsKeepAlives = r.NeedsKeepAlives && !x.Caller.Proxied
	switch {
	case !r.fromTool || x.Client().Command.Load() != nil:
	case !h.ConnectionClose() && !x.Caller.Proxied:
		command := &gateway.Command{DeliveryLog: gatewayOf(x)}
		if !isAWSCLI(h) {
			command.MaxExit = cmp.Or(r.endpoint.ToolExit, defaultToolExit)
		}
		x.Client().Command.Store(command)
		if x.Req.Conn().OnEnd(command.End); r.toolWrites {
			command.NoteWrite()
		}
	case r.Sight == gateway.Unseen:
		r.Sight = gateway.Unfollowed
	}
}

// unfollowedRun is the gateway of a listing whose sight is gateway.Unfollowed.
type unfollowedRun struct{ api.Gateway }

func (g unfollowedRun) Settle(r gateway.Receipt, delivered bool) {
	if delivered && r.IsUnfollowed() {
		g.SettleUnlessDecided([]gateway.Receipt{r})
	} else {
		g.Gateway.Settle(r, delivered)
	}
}

// noteUnidentifiedWrite is endToolWrite for a request that is refused before anything has looked for its session.
func noteUnidentifiedWrite(x *edge.Exchange) {
	if !frontOf(x).toolWrites || x.Caller.Session != "" {
		return
	}
	if session := x.FindSession(); session != "" {
		gatewayOf(x).NoteToolWrite(session)
	}
}

// beginToolWrite lets a run's other connections know of a write that has no decision yet, in case the run is killed.
func beginToolWrite(x *edge.Exchange) {
	if r := frontOf(x); r.toolWrites {
		r.undecided = arrival.Sighting{Kind: arrival.ToolWrite, Serial: rand.Uint64()}
		gatewayOf(x).Arrivals().Sight(time.Now(), gateway.ToolWrites(readgate.SessionID(x.Caller.Session)), r.undecided, x.Req.Conn().Ended)
	}
}

// endToolWrite comes before a request is refused, or with nil before a write is acknowledged.
func endToolWrite(x *edge.Exchange, p *api.Problem) {
	r := frontOf(x)
	if !r.toolWrites || x.Caller.Session == "" {
		return
	}
	if command := x.Client().Command.Load(); command != nil {
		command.NoteAnswer()
	}
	if p != nil && p.Status != http.StatusConflict { // a decision is in the log
		gatewayOf(x).NoteToolWrite(x.Caller.Session)
	}
	if r.undecided.Kind != 0 {
		r.undecided.Stage = arrival.Over
		gatewayOf(x).Arrivals().Sight(time.Now(), gateway.ToolWrites(readgate.SessionID(x.Caller.Session)), r.undecided, nil)
	}
}

// noteRejection comes before an S3 client is told of one.
func noteRejection(x *edge.Exchange) {
	switch r := frontOf(x); {
	case r.mayBeRclone && x.Client().Command.Load() == nil:
		r.endpoint.rclones.noteRejection(x.Caller.Session, x.Req.Conn())
	case r.nameless: // s3cmd never reads again by itself, so whatever does is a program that only looks like it
		notesOf(x).notS3cmd = true
		x.Client().Command.Store(nil)
	}
}

// md5Of returns the sum by which tools compare an object with a file. The ETag is none.
func md5Of(x *edge.Exchange, content []byte) []byte {
	if len(content) > admission.SmallBytes {
		x.GoAlone()
	}
	sum := md5.Sum(content) //nolint:gosec // the tools' choice
	return sum[:]
}
