package mcpapi

// A model often writes back what it was shown. But the result of read is not the document: it has a
// heading, and shows bytes that are not text in base64. Neither may be stored as if it were the content.

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/server/api"
)

// A write is one of /v1/commits, as a model sends it.
type write struct {
	api.JSONWrite
	Shard word `json:"shard"`
}

func (w write) Write() (readgate.Write, *api.Problem) {
	w.JSONWrite.Shard = string(w.Shard)
	decoded, p := w.WithoutPlaceholders().Write()
	if !decoded.Literal && mayBeBase64(decoded.Content) {
		decoded.Doubts |= readgate.MayBeBase64
	}
	return decoded, p
}

// base64Text matches text that starts with 12 characters of base64, or is a shorter one and nothing else.
// It is given the first base64Bytes.
var base64Text = regexp.MustCompile(`^\s*(?:[A-Za-z0-9+/]{12}|(?:[A-Za-z0-9+/]{4}){0,2}[A-Za-z0-9+/]{2}[A-Za-z0-9+/=]{2}\s*$)`)

const base64Bytes = 32

func mayBeBase64(text []byte) bool {
	start := text[:min(len(text), base64Bytes)]
	first := bytes.TrimSpace(start)
	// Most text has one of these early, and the expression takes a hundred times as long to say no.
	return !bytes.ContainsAny(first[:min(len(first), 12)], ` "#{`) && base64Text.Match(start)
}

// commitArguments are those that every tool for writing takes.
type commitArguments struct {
	Key     word `json:"idempotency_key"`
	Receipt word `json:"receipt"`
}

// writeOne returns a tool whose arguments are one write of /v1/commits, of one kind. needs names the argument that it takes.
func writeOne(kind readgate.WriteKind, needs string) func(*invocation) (output, *api.Problem) {
	return func(in *invocation) (output, *api.Problem) {
		var args struct {
			write
			commitArguments
		}
		args.Delete = kind == readgate.Delete
		if p := in.decode(&args); p != nil {
			return output{}, p
		}
		if given, ok := args.WithoutPlaceholders().Kind(); !ok || given != kind {
			return output{}, api.Problemf(api.BadRequest, `Nothing was written: this tool takes %s besides "shard", "version", "receipt" and "idempotency_key", so call it again that way.`, needs)
		}
		w, p := args.Write()
		if p != nil {
			return output{}, p
		}
		return in.commit(args.commitArguments, []readgate.Write{w})
	}
}

func writeMany(in *invocation) (output, *api.Problem) {
	var args struct {
		Writes api.WriteList[write] `json:"writes"`
		commitArguments
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	}
	return in.commit(args.commitArguments, args.Writes)
}

// key returns the key of a commit, given the one among its arguments.
func (in *invocation) key(given word) (string, *api.Problem) {
	if given == "" && in.Key != "" && in.severalCommits {
		return "", api.Problemf(api.BadRequest, `Nothing was written, because one Idempotency-Key header cannot name several commits: give each call its own "idempotency_key".`)
	}
	return cmp.Or(string(given), in.Key), nil
}

func (in *invocation) commit(args commitArguments, writes []readgate.Write) (output, *api.Problem) {
	if len(writes) > 0 {
		in.call.Shard = writes[0].Shard
	}
	key, p := in.key(args.Key)
	if p != nil {
		return output{}, p
	}
	in.Caller.AskForVersions, in.Caller.Receipt = true, string(args.Receipt)
	for i := range writes {
		if p := cmp.Or(in.Caller.TakeReceiptIn(&writes[i]), in.refuseHeading(&writes[i])); p != nil {
			return output{}, p
		}
	}
	if *in.Committing, p = in.Caller.BeginCommit(in.ctx, in.Round, key, writes); p == nil {
		in.rest = (*invocation).finishCommit
	}
	return output{}, p
}

func (in *invocation) finishCommit() (output, *api.Problem) {
	_, p := in.Caller.FinishCommit(in.ctx, *in.Committing)
	if p != nil {
		return in.withoutLinks(p)
	}
	return output{about: in.Caller.Accepted()}, nil
}

// withoutLinks fails with a rejection. A model with only these tools cannot follow a link, and must not be shown the token in it.
func (in *invocation) withoutLinks(p *api.Problem) (output, *api.Problem) {
	for i, stale := range p.Stale {
		switch {
		case stale.Part != nil:
			p.Stale[i].Link = ""
		case stale.Shard != "" && in.Caller.Gateway.InParts(stale.Shard):
			p.Stale[i].Diff = fmt.Sprintf("call read with whole=true and since=%d", stale.Read)
		case stale.Shard != "":
			p.Stale[i].Diff = fmt.Sprintf("call read with since=%d", stale.Read)
		}
	}
	return output{}, p
}

// refuseHeading refuses text that starts with the heading of its own shard, or with that of a read which the
// session has made of another. Any other line of that shape is the user's own JSON.
func (in *invocation) refuseHeading(w *readgate.Write) *api.Problem {
	h, ok := headingOf(w.Content)
	if !ok || w.Literal {
		return nil
	}
	if h.Shard != w.Shard {
		if !in.Caller.Grant.MayRead(h.Shard) {
			return nil
		}
		in.Arrive()
		in.Caller.GoAlone()
		standing, err := in.Caller.Gateway.Standing(in.ctx, in.Caller.Session)
		isHeaded := func(r readgate.ShownRead) bool { return r.Whole() && r.Name == h.Shard && r.Version == h.Version }
		if err != nil {
			return api.ProblemOf(err)
		} else if !slices.ContainsFunc(standing.Reads, isHeaded) {
			return nil
		}
	}
	return api.Problemf(api.BadRequest, `Nothing was written, because the text for %q starts with the line that read puts before a shard's content: `+
		`leave that line out, or give "encoding": "literal" if it belongs to the document.`, w.Shard)
}

// maxHeadingBytes has room for a name and a type whose every byte is escaped.
const maxHeadingBytes = 8 * (readgate.MaxNameBytes + readgate.MaxContentTypeBytes)

// headingOf returns the heading on the first line of a text, if it has one.
func headingOf(text []byte) (heading, bool) {
	line, _, _ := bytes.Cut(bytes.TrimLeft(text[:min(len(text), maxHeadingBytes)], "\ufeff \t\r\n"), []byte("\n"))
	if !bytes.HasPrefix(line, []byte("{")) {
		return heading{}, false
	}
	start, _, hasText := bytes.Cut(line, []byte(`,"text":`)) // which may go on past maxHeadingBytes
	if hasText {
		line = slices.Concat(start, []byte("}"))
	}
	var h heading
	err := json.Unmarshal(line, &h, json.RejectUnknownMembers(true))
	return h, err == nil && (h.Encoding != "" || !hasText && h.Text == "") && readgate.ValidShard(h.Shard) && h.Version != 0
}

const replayMark = `,"replayed":true,"hint":"This call did nothing new. Its idempotency_key has been used before, perhaps by an earlier task, ` +
	`and this is the outcome of that first call. If you meant a new change, call again with a key that has never been used."`

// asReplayed marks the outcome of an earlier call, which is a JSON object. HTTP has a header for that, which no model sees.
func asReplayed(outcome any) jsontext.Value {
	object := marshal(outcome)
	return append(object[:len(object)-1], replayMark+"}"...)
}
