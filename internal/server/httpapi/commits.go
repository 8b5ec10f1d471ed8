package httpapi

import (
	"net/http"
	"regexp"
	"strings"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// A change is a commit, from its request until its outcome.
type change struct {
	key         string
	writes      []readgate.Write
	write       [1]readgate.Write // room for the writes of a PUT or DELETE
	committing  gateway.Committing
	mayBeRepeat bool // see warnOfRepeat
}

// commitOne serves a PUT, POST or DELETE of a shard.
func (x *exchange) commitOne() *api.Problem {
	p := x.caller.HasSession()
	if p != nil {
		return p
	}
	w := &x.change.write[0]
	if w.Shard, p = x.shardAfter(shardsPath); p != nil {
		return p
	}
	w.Condition = x.condition()
	if x.req.Header.IsDelete() {
		w.Kind = readgate.Delete
		return x.commit(x.change.write[:])
	}
	if len(x.req.Header.Peek("Content-Range")) > 0 {
		return api.Problemf(api.BadRequest, "A write replaces the whole shard: leave out Content-Range, or send edits to /v1/commits.")
	}
	w.ContentType = string(x.req.Header.ContentType())
	if w.Content, p = x.readBody(readgate.MaxShardBytes); p != nil {
		return p
	}
	return x.commit(x.change.write[:])
}

// commitMany serves /v1/commits. The body is JSON whatever its Content-Type says.
func (x *exchange) commitMany() *api.Problem {
	if p := x.caller.HasSession(); p != nil {
		return p
	}
	if x.condition() != nil {
		return api.Problemf(api.BadRequest, "If-Match and If-None-Match name no shard here: leave them out, or PUT the one shard.")
	}
	body, p := x.readBody(readgate.MaxCommitBytes)
	if p != nil {
		return p
	}
	writes, p := api.DecodeWrites(body)
	if p != nil {
		return p
	}
	if len(writes) > 0 {
		x.event.Shard = writes[0].Shard
	}
	return x.commit(writes)
}

func (x *exchange) commit(writes []readgate.Write) *api.Problem {
	var p *api.Problem
	if x.change.key, p = x.idempotencyKey(); p != nil {
		return p
	}
	if p := x.recallFirstCopy(nil); p != nil {
		return p
	}
	x.change.writes, x.change.mayBeRepeat = writes, x.change.key == "" && x.proxyMayRepeat()
	x.pass.Committing()
	return x.inTurn(gateway.WorkOf(writes)+x.pass.Reads()*admission.ItemWork, (*exchange).beginCommit)
}

func (x *exchange) beginCommit() (p *api.Problem) {
	x.change.committing, p = x.caller.BeginCommit(x.ctx, &x.batch.round, x.change.key, x.change.writes)
	if p == nil {
		x.next.then((*exchange).answerCommit)
	}
	return p
}

func (x *exchange) answerCommit() *api.Problem {
	position, p := x.caller.FinishCommit(x.ctx, x.change.committing)
	if p != nil {
		return x.warnOfRepeat(p)
	}
	x.begin(http.StatusOK)
	x.answer.setVersion(position)
	x.answer.SetETag(uint64(position))
	x.answer.setReplayed(x.caller.Outcome.Replayed)
	if observed := x.caller.Outcome.Observed; observed != 0 {
		x.answer.Set("Readgate-Observed", string(observed.Code()))
		x.sendJSON(jsonType, x.caller.Accepted())
		return nil
	}
	x.send(jsonType, x.answer.accepted(position))
	return nil
}

func (x *exchange) reset() *api.Problem {
	key, p := x.idempotencyKey()
	if p != nil {
		return p
	}
	replayed, p := x.caller.Reset(x.ctx, key)
	if p != nil {
		return p
	}
	x.begin(http.StatusNoContent)
	x.answer.setReplayed(replayed)
	x.send("", nil)
	return nil
}

// idempotencyKey refuses an empty key: its sender believes that a retry is safe.
func (x *exchange) idempotencyKey() (string, *api.Problem) {
	var key string
	for i, value := range x.req.Header.PeekAll("Idempotency-Key") {
		this := unquote(string(value))
		if this == "" || i > 0 && this != key {
			return "", api.Problemf(api.BadRequest, "The Idempotency-Key is empty or given twice: send one key, such as a UUID.")
		}
		key = this
	}
	return key, nil
}

var (
	quotedText = regexp.MustCompile(`^"(?:[^"\\]|\\["\\])*"$`)
	unescaper  = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// unquote undoes RFC 8941's quoting and keeps every other byte, also one that is not UTF-8.
// Text that is not quoted in that way is returned as it is.
func unquote(text string) string {
	if !strings.HasPrefix(text, `"`) || !quotedText.MatchString(text) {
		return text
	}
	return unescaper.Replace(text[1 : len(text)-1])
}
