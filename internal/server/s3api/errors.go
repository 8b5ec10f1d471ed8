package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// The codes of refusals that only S3's requests get.
const (
	unserved       readgate.Code = "not_implemented"
	badRange       readgate.Code = "invalid_range"
	badDigest      readgate.Code = "bad_digest"
	incompleteBody readgate.Code = "incomplete_body"
	objectDeleted  readgate.Code = "object_deleted"
)

func problem(code readgate.Code, status int, format string, args ...any) *api.Problem {
	return &api.Problem{Code: code, Status: status, Detail: fmt.Sprintf(format, args...)}
}

func notImplemented(format string, args ...any) *api.Problem {
	return problem(unserved, http.StatusNotImplemented, format, args...)
}

func notServed(what string) *api.Problem {
	return notImplemented("%.80s is not served here, and nothing was done: use GetObject, HeadObject, PutObject (in one part, of up to %d bytes), CopyObject, DeleteObject or ListObjectsV2.",
		what, readgate.MaxShardBytes)
}

// Deleted answers a listing of a folder that has the name of an object which is gone. rclone would take a 404 for an empty folder.
func (r *Request) Deleted() *api.Problem {
	return problem(objectDeleted, http.StatusGone, "The object 's3:/%.600s' has been deleted since you read it, and this command did nothing: revise your plan.", strings.TrimSuffix(r.Path(), "/"))
}

// inS3 has the errors that S3 has its own name or status for. SDKs go by those to decide on a retry.
// Any other keeps its status, and its code is spelt as S3 would: stale_read is StaleRead.
var inS3 = map[readgate.Code]struct {
	code   string
	status int
}{
	api.NotFound:         {code: "NoSuchKey"},
	api.BadRequest:       {code: "InvalidRequest"},
	api.Forbidden:        {code: "AccessDenied"},
	api.Unauthorized:     {"AccessDenied", http.StatusForbidden},
	identity.ClockSkew:   {"RequestTimeTooSkewed", http.StatusForbidden},
	api.TooSlow:          {code: "RequestTimeout"},
	readgate.TooLarge:    {"EntityTooLarge", http.StatusBadRequest},
	readgate.Overloaded:  {"SlowDown", http.StatusServiceUnavailable},
	readgate.Unavailable: {code: "ServiceUnavailable"},
}

// Error returns the status and the body that tell a client of a problem.
func (r *Request) Error(p *api.Problem, outcome *readgate.Outcome, requestID uint64) (status int, body []byte) {
	known := inS3[p.Code]
	if r.Operation == CopyObject && p.Code == readgate.EditMismatch { // the source has been read, and is absent
		known.code, known.status = "NoSuchKey", http.StatusNotFound
	}
	if known.code == "" {
		for word := range strings.FieldsFuncSeq(string(p.Code), func(r rune) bool { return r == '_' }) {
			known.code += strings.ToUpper(word[:1]) + word[1:]
		}
	}
	var facts []byte
	if p.Status == http.StatusConflict { // for a program, which should not have to parse the message
		plain := *p
		plain.Detail = "See the error's Message."
		facts, _ = json.Marshal(&plain) // names are valid text
	}
	return cmp.Or(known.status, p.Status), marshal(struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
		RequestID     uint64 `xml:"RequestId"`
		Problem       []byte `xml:",omitempty"`
	}{Code: known.code, Message: r.message(p, outcome), RequestID: requestID, Problem: facts})
}

// maxNamed bounds the objects in a message. An SDK shows a model nothing else of an error, so it has more than a plain rejection's.
const maxNamed = 100

// message rewords the problems whose details speak of what an S3 client cannot see or do.
func (r *Request) message(p *api.Problem, outcome *readgate.Outcome) string {
	const again = "revise your plan, then write again."
	switch {
	case p.Code == api.NotFound:
		return fmt.Sprintf("There is no object %.600q: check the key in a listing, or write to it to create it.", "s3:/"+r.Path())
	case p.Receipt != "" && !slices.ContainsFunc(p.Changes, func(c api.Change) bool { return c.Part != nil }):
		return r.withChanges(p)
	case p.Code == api.StaleRead && p.Hidden == 0:
		return strings.TrimSpace("Nothing was written, because what you read has changed since: " + r.toReadAgain(p.Stale) + howToRead(outcome) + again + " " + p.NotMerged)
	case p.Code == api.UnreadTarget && p.NotMerged != "":
		return "Nothing was written, because your text might undo others' work: " + r.toGet(outcome.ToRead) + again + " " + p.NotMerged
	case p.Code == api.UnreadTarget && len(outcome.ToRead) > 0 && r.Operation == DeleteObject:
		return "Nothing was deleted, because you have not read it, or your last write has ended that read: " + r.toGet(outcome.ToRead) + howToRead(outcome) +
			"and then delete it. If this was the end of a move, do not repeat the move, whose copy has been made."
	case p.Code == api.UnreadTarget && len(outcome.ToRead) > 0:
		return "Nothing was written, because you have not read what you would replace, delete or copy: " + r.toGet(outcome.ToRead) + howToRead(outcome) + again
	case p.Code == api.NotYourTurn:
		return "Nothing was written, because another writer has its turn: " + r.toGet(p.Shards) + again
	}
	return p.Detail
}

func howToRead(outcome *readgate.Outcome) string {
	if outcome.Undelivered {
		return "read each answer's body to its end and close it (your last read did not count, because its connection was reset or left open), "
	}
	return ""
}

func (r *Request) toReadAgain(stale []api.Stale) (advice string) {
	var shards, folders, searched []string
	for _, s := range stale {
		switch {
		case s.Search != nil:
			searched = append(searched, *s.Prefix)
		case s.Prefix != nil:
			folders = append(folders, *s.Prefix)
		default:
			shards = append(shards, s.Shard)
		}
	}
	if folders != nil { // with no delimiter it would read all that is beneath them, which may prune the session
		advice = "list all of " + r.urls(folders) + " again (with exactly that prefix, from its start to the last page, and with a delimiter only if all your listings of it had one), "
		if r.NeedsKeepAlives {
			advice += "giving rclone --disable-http-keep-alives=false for that, "
		}
	}
	if searched != nil {
		advice += "repeat your searches of " + r.urls(slices.Compact(searched)) + " with the same arguments, "
	}
	if shards != nil {
		advice += r.toGet(shards)
	}
	return advice
}

func (r *Request) toGet(shards []string) string {
	return "get the whole of " + r.urls(shards) + " (with GetObject and no Range, even if it is gone), "
}

func (r *Request) urls(names []string) string {
	var urls []string
	for _, name := range names[:min(len(names), maxNamed)] {
		if name == "" {
			urls = append(urls, "the shards, by HTTP,")
		} else {
			urls = append(urls, "'s3:/"+r.Place.pathOf(name)+"'")
		}
	}
	if len(names) > maxNamed {
		urls = append(urls, "and "+strconv.Itoa(len(names)-maxNamed)+" more that the next error will name")
	}
	return strings.Join(urls, ", ")
}
