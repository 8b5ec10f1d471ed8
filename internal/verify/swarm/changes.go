package swarm

import (
	"net/http"
	"net/url"

	"readgate/internal/verify/history"
)

// These requests are built from the history's own account of them, so the two cannot differ.

func replacing(shard, content string) history.Write {
	return history.Write{Shard: shard, After: history.Sum([]byte(content)), Change: &history.Change{Content: content}}
}

func editing(shard, old, updated string) history.Write {
	return changing(shard, history.Change{Edits: []history.Edit{{Old: old, New: updated}}})
}

func changing(shard string, change history.Change) history.Write {
	return history.Write{Shard: shard, Partial: true, Change: &change}
}

// changesRequest is a commit of deletes, and of writes that have a Change.
func changesRequest(session, key, receipt string, writes []history.Write, mcp bool) request {
	list := make([]object, len(writes))
	for i, w := range writes {
		list[i] = object{"shard": w.Shard}
		switch change := w.Change; {
		case w.Delete:
			list[i]["delete"] = true
		case !w.Partial:
			list[i]["content"] = change.Content
		case change.Add != nil:
			list[i]["add"] = object{"pointer": change.Add.Pointer, "amount": change.Add.Amount, "min": change.Add.Min}
		case change.Append != "":
			list[i]["append"] = change.Append
		default:
			var edits []object
			for _, e := range change.Edits {
				edits = append(edits, object{"old": e.Old, "new": e.New})
			}
			list[i]["edits"] = edits
		}
	}
	r := request{op: history.Op{Kind: history.Commit, Session: session, Key: key, Writes: writes}}
	r.post("/v1/commits", "commit", r.echo(receipt, object{"writes": list}), mcp)
	return r
}

func takeRequest(session, key string, take history.Take, mcp bool) request {
	r := request{op: history.Op{Kind: history.Commit, Session: session, Key: key, Take: &take}}
	body := object{"from": take.From, "to": take.To}
	if take.Shard != "" {
		body = object{"shard": take.Shard, "old": take.Old, "new": take.New}
	}
	r.post("/v1/takes", "take", body, mcp)
	return r
}

func forkRequest(child, key string, h history.Handoff) request {
	r := request{op: history.Op{Kind: history.Copy, Session: child, Key: key, Handoff: &h}}
	r.post("/v1/session/fork", "", object{"from": h.From, "only": h.Names}, false)
	return r
}

// echo adds any receipt to a commit, and to its body or arguments.
func (r *request) echo(receipt string, body object) object {
	if r.op.Echo = receipt; receipt != "" {
		body["receipt"] = receipt
	}
	return body
}

// takeChanges records those in a rejection. If the agent wants them, it works out the texts that they show.
func (r *request) takeChanges(changes []history.JSONChange, receipt string) {
	r.op.NoteChanges(changes, receipt)
	r.changed = nil
	for i := 0; i < len(changes) && r.baseOf != nil; i++ {
		base := r.baseOf(changes[i].Shard)
		if r.changed = append(r.changed, changes[i].On(base.text)); changes[i].Diff != "" && i < len(r.op.Stale) && base.version == r.op.Stale[i].Read {
			r.op.Shown[i].Content = history.Sum([]byte(r.changed[i]))
		}
	}
}

// post addresses a request that has a key to a path, or to the MCP tool that does the same.
func (r *request) post(path, tool string, body object, mcp bool) {
	if mcp {
		body["idempotency_key"] = r.op.Key
		r.callTool(tool, body)
		return
	}
	r.method, r.path, r.contentType, r.body = http.MethodPost, path, "application/json", marshal(body)
}

// A topic is a shard or a part of one.
type topic struct {
	shard string
	part  history.Question
}

// topicRequest reads a topic. A server may answer an MCP read of a whole shard with its outline, unless the call insists.
func topicRequest(session string, t topic, mcp, insist bool) request {
	r := getRequest(session, t.shard)
	r.part = t.part
	arguments, query := object{"shard": t.shard}, string(t.part.Kind)
	switch {
	case t.part.Kind == history.Outline:
		arguments[query] = true
	case t.part.Kind != "":
		arguments[query] = t.part.Text
		query += "=" + url.QueryEscape(t.part.Text)
	case insist:
		arguments["whole"] = true
	}
	if mcp {
		r.callTool("read", arguments)
	} else if query != "" {
		r.path, r.shard = "/v1/parts/", t.shard+"?"+query
	} else if insist {
		r.shard += "?whole"
	}
	return r
}

// A namedPart is how an answer names a part: an object whose one member is the question.
type namedPart map[history.QuestionKind]any

func (p namedPart) question() (q history.Question) {
	for kind, value := range p {
		q.Kind = kind
		q.Text, _ = value.(string) // an outline has true
	}
	return q
}
