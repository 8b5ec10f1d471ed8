package world

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/verify/history"
)

// A request is what a client is to send, and how.
type request struct {
	op             history.Op
	method, target string
	headers        string // each with its CRLF
	body           []byte
	mcp            bool // the answer is a tool's result
	s3             bool
	chunked        bool
	stream         *stream

	// upload is how long its last byte comes after its first. If it breaksOff, the last never does.
	upload    time.Duration
	breaksOff bool
	// headFirst is set if the whole head comes at once all the same.
	headFirst bool
	// meanwhile, if set, is called with the rest of one that breaks off, before it does.
	meanwhile func(rest []byte)
	// blankLine is set if a CRLF comes after it, and followed if another request will.
	blankLine, followed bool
}

type object = map[string]any

func marshal(o object) []byte { return must(json.Marshal(o, json.Deterministic(true))) }

func (r *request) encode(session string, last bool) []byte {
	var text []byte
	if r.s3 = r.s3 || r.mayBeS3() && chance(s3Share); r.s3 {
		text = r.s3Head(session)
	} else if chance(0.5) {
		text = fmt.Appendf(text, "%s /s/%s%s HTTP/1.1\r\nHost: readgate\r\n%s", r.method, session, r.target, r.headers)
	} else {
		text = fmt.Appendf(text, "%s %s HTTP/1.1\r\nHost: readgate\r\nAgent-Session: %s\r\n%s", r.method, r.target, session, r.headers)
	}
	if r.op.Key != "" && !r.mcp && !r.s3 {
		text = fmt.Appendf(text, "Idempotency-Key: %s\r\n", r.op.Key)
	}
	if last {
		text = append(text, "Connection: close\r\n"...)
	}
	switch {
	case r.body == nil:
		return append(text, "\r\n"...)
	case r.op.Kind == history.Commit && len(r.body) > 0 && chance(0.1):
		r.chunked = true
		return fmt.Appendf(text, "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(r.body), r.body)
	}
	return fmt.Appendf(text, "Content-Length: %d\r\n\r\n%s", len(r.body), r.body)
}

// receive reads the request's answer, and reports whether all of it came.
func (r *request) receive(in *bufio.Reader) (_ *http.Response, body []byte, ok bool) {
	response, err := http.ReadResponse(in, &http.Request{Method: r.method})
	if err == nil {
		body = make([]byte, max(0, response.ContentLength))
	}
	if err == nil && r.method != http.MethodHead {
		_, err = io.ReadFull(response.Body, body)
	}
	return response, body, err == nil
}

// An answer is what a client needs to know besides its Op.
type answer struct {
	content []byte
	next    string // the cursor of a listing's next page
	closes  bool
	glances []history.Op // the objects that an S3 listing showed
	feed    feedPage
}

// expectedCodes are all that a well-formed request may get.
var expectedCodes = []string{
	"", "not_found", "stale_read", "unread_target", "not_your_turn", "session_pruned", "key_expired", "key_reused",
	"edit_mismatch", "precondition_failed", "overloaded", "unavailable", "cancelled", "version_needed", "ambiguous_part", "wrong_format", "nothing_to_take", "out_of_bounds", "not_read",
}

// decode copies an answer into an op. What is missing stays zero, for the checker to object to.
func (w *world) decode(op *history.Op, r *request, response *http.Response, body []byte) answer {
	a := answer{closes: response.Close}
	version, _ := strconv.ParseUint(response.Header.Get("Shard-Version"), 10, 64)
	if op.Status = response.StatusCode; op.Kind <= history.Head {
		op.Version = readgate.Position(version)
	}
	op.Replayed = response.Header.Get("Idempotent-Replayed") == "true"
	if r.stream.rightlyDoubted(op.Status, op.Replayed, body) {
		w.reach(excusedPrefix + restOfStream)
		op.Code = "bad_request"
		return a
	}
	if r.s3 {
		body, a.glances = unwrapS3(op, version, body)
	}
	if r.mcp && op.Status == http.StatusOK {
		body = unwrapResult(op, body)
	}
	switch {
	case op.InFeed:
		a.feed = w.decodeFeed(op, body)
		return a
	case op.Kind == history.Get && op.Status == http.StatusOK:
		if a.content, op.Content = body, history.Sum(body); strings.HasPrefix(op.Shard, declaredPrefix) {
			op.Text = string(body)
		}
		return a
	case op.Kind == history.Head || len(body) == 0:
		return a
	}
	var fields struct {
		Position    readgate.Position
		Code, Next  string
		Line, Shard string
		Content     *string
		Shards      []string
		Changes     []history.JSONChange
		Receipt     string
		Pruned      bool
		Matches     []jsonMatch
		Stale       []struct {
			Shard         string
			Prefix        *string
			Search        *history.Search
			Feed          bool
			Part          map[history.QuestionKind]any
			Read, Current readgate.Position
		}
	}
	if json.Unmarshal(body, &fields, json.MatchCaseInsensitiveNames(true)) != nil || !slices.Contains(expectedCodes, fields.Code) {
		w.failf("an unexpected answer to %v: %s", *op, body)
	}
	op.Position, op.Code, op.Shards, op.More, a.next = fields.Position, fields.Code, fields.Shards, fields.Next != "", fields.Next
	if op.Taken = cmp.Or(fields.Line, fields.Shard); fields.Content != nil {
		op.Content = history.Sum([]byte(*fields.Content))
	}
	op.Matches = matchesOf(fields.Matches)
	for _, s := range fields.Stale {
		if s.Prefix != nil {
			s.Shard = *s.Prefix
		}
		var part history.Question
		if s.Search != nil {
			part = s.Search.Question()
		} else if s.Feed {
			part.Kind = history.Followed
		}
		for kind, value := range s.Part { // there is one at most
			part.Kind = kind
			part.Text, _ = value.(string)
			if kind == history.Bound {
				var add readgate.Addition
				must(0, json.Unmarshal(marshal(value.(object)), &add))
				part = history.Add(add).Question()
			}
		}
		op.Stale = append(op.Stale, history.Stale{Shard: s.Shard, Part: part, Listing: s.Prefix != nil, Read: s.Read, Current: s.Current})
	}
	if op.NoteChanges(fields.Changes, fields.Receipt); op.Receipt != "" {
		w.changes[changesKey(op.Receipt, op.Stale)] = fields.Changes
	}
	if op.Kind == history.Copy {
		op.Handoff.Pruned = fields.Pruned
	}
	return a
}

// shows reports whether the answer to a read reveals anything.
func shows(op *history.Op) bool {
	return op.Status == http.StatusOK || op.Status == http.StatusNotModified || op.Status == http.StatusNotFound ||
		op.Status == http.StatusUnprocessableEntity && op.Part.Kind != ""
}

const shardsPath = "/v1/shards/"

func readRequest(kind history.Kind, shard string) request {
	r := request{op: history.Op{Kind: kind, Shard: shard}, method: http.MethodGet, target: shardsPath + shard}
	if kind == history.Head {
		r.method = http.MethodHead
	}
	return r
}

func resetRequest(key string) request {
	return request{op: history.Op{Kind: history.Reset, Key: key}, method: http.MethodDelete, target: "/v1/session"}
}

// isPlain reports whether the commit is a PUT or a DELETE, which names its version in If-Match.
func (p *plan) isPlain() bool { return p.call == "" && len(p.writes) == 1 && isPlain(&p.writes[0]) }

// request returns the same form for every copy of a commit.
func (p *plan) request() request {
	r := request{op: history.Op{Kind: history.Commit, Key: p.key, Writes: p.expected}, upload: p.upload}
	for i, w := range p.writes {
		if w.Kind == readgate.Append && p.expected[i].Change == nil { // by which the checker knows that it needs no read
			p.expected[i].Change = &history.Change{Append: string(w.Content)}
		}
	}
	w := p.writes[0]
	switch {
	case p.call != "":
		r.callTool(p.call, "commit", object{"writes": jsonWrites(p.writes), "idempotency_key": p.key, "receipt": p.receipt})
	case len(p.writes) == 1 && (w.Kind == readgate.Merge || w.Kind == readgate.Patch):
		r.method, r.target, r.body = http.MethodPatch, shardsPath+w.Shard, w.Content
	case !p.isPlain():
		r.method, r.target, r.body = http.MethodPost, "/v1/commits", marshal(object{"writes": jsonWrites(p.writes)})
	case w.Kind == readgate.Delete:
		r.method, r.target = http.MethodDelete, shardsPath+w.Shard
	default:
		r.method, r.target, r.body = http.MethodPut, shardsPath+w.Shard, w.Content
	}
	if p.isPlain() && w.RestsOn != nil {
		r.headers = fmt.Sprintf("If-Match: \"%d\"\r\n", *w.RestsOn)
	}
	p.addTo(&r)
	return r
}

func jsonWrites(writes []readgate.Write) (list []object) {
	for _, w := range writes {
		o := object{"shard": w.Shard}
		switch w.Kind {
		case readgate.Put:
			o["content"] = string(w.Content)
		case readgate.Append:
			o["append"] = string(w.Content)
		case readgate.Edit:
			o["edits"] = []object{{"old": w.Edits[0].Old, "new": w.Edits[0].New}}
		case readgate.Add:
			o["add"] = w.Add
		case readgate.Delete:
			o["delete"] = true
		}
		if addFilersMembers(o, &w); w.RestsOn != nil {
			o["version"] = *w.RestsOn
		}
		list = append(list, o)
	}
	return list
}
