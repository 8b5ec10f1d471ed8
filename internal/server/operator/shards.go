package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"readgate"
	"readgate/internal/base/wanted"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

func (o *routes) get(w http.ResponseWriter, r *http.Request) error {
	name, err := shardOf(r)
	if err != nil {
		return err
	}
	version, err := parseVersion(cmp.Or(r.URL.Query().Get("version"), "0"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	doc, err := o.version(ctx, name, version)
	switch {
	case err != nil:
		return err
	case doc.Version == 0:
		return errNoShard(name)
	case !doc.Exists:
		return api.Problemf(api.NotFound, "%q was deleted at version %d: its history may have earlier ones.", name, doc.Version)
	}
	w.Header().Set("Content-Type", doc.ContentType)
	w.Header().Set("Content-Security-Policy", "sandbox")
	w.Header().Set("Shard-Version", fmt.Sprint(doc.Version))
	_, _ = w.Write(doc.Content) // a client that has gone cannot be told
	return nil
}

func errNoShard(name string) error { return api.Problemf(api.NotFound, "There is no shard %q.", name) }

// Written is the answer to a put or a delete.
type Written struct {
	Position readgate.Position `json:"position"`
}

func (o *routes) put(r *http.Request) (any, error) {
	name, err := shardOf(r)
	if err := o.server.CheckNames(r.Context(), name); err != nil {
		return nil, err
	}
	write := readgate.Write{Shard: name, ContentType: r.Header.Get("Content-Type")}
	if err = cmp.Or(err, checkContentType(write.ContentType), o.checkOpen(r.Context())); err != nil {
		return nil, err
	}
	if write.Condition, err = conditionOf(r); err != nil {
		return nil, err
	}
	if write.Content, err = io.ReadAll(r.Body); err != nil {
		return nil, err
	}
	position, err := o.overwrite(r.Context(), authorOf(r, "put"), []readgate.Write{write})
	return Written{position}, err
}

// conditionOf returns what a request's if-version asks of its shard, or nil.
func conditionOf(r *http.Request) (*readgate.Condition, error) {
	if !r.URL.Query().Has("if-version") {
		return nil, nil
	}
	version, err := parseVersion(r.URL.Query().Get("if-version"))
	if version == 0 {
		absent := &readgate.Condition{NoneMatch: &readgate.Versions{Any: true}}
		if r.URL.Query().Get("never-written") == "true" {
			absent.Match = readgate.Unchanged(0, false).Match
		}
		return absent, err
	}
	return &readgate.Condition{Match: &readgate.Versions{List: []readgate.Position{version}, Absent: true}}, err
}

// CommandKeyHeader has the key that a command gives a write and its own repeats of it. Unlike
// an Idempotency-Key, it leaves the write to be called off by hanging up.
const CommandKeyHeader = "Command-Idempotency-Key"

// An author is who an operator's write is from.
type author struct {
	session string // which history shows
	// A repeat of the request is known by these, unless they are empty; see gateway.CommitRequest.
	key, commandKey string
	// floor is that of a restore's run.
	floor readgate.Position
}

// authorOf returns the author of what a request writes for a command.
func authorOf(r *http.Request, command string) author {
	return author{session: readgate.SystemSession(command), key: r.Header.Get("Idempotency-Key"), commandKey: r.Header.Get(CommandKeyHeader)}
}

// codeOf returns the code of the gateway's refusal, or nothing.
func codeOf(err error) readgate.Code {
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok {
		return refusal.Code
	}
	return ""
}

// overwrite commits writes whatever their shards hold.
func (o *routes) overwrite(ctx context.Context, by author, writes []readgate.Write) (readgate.Position, error) {
	outcome, err := o.Commit(ctx, gateway.CommitRequest{
		Session: by.session, Key: by.key, CommandKey: by.commandKey, HungUp: wanted.Ended(ctx), Right: access.GrantOf(ctx),
		Scope: readgate.ScopeCommit, Forced: true, Writes: writes, RestoreFloor: by.floor,
	})
	if err == nil && outcome.Verdict != readgate.Accepted {
		err = fmt.Errorf("a forced commit got verdict %d", outcome.Verdict)
	}
	return outcome.Position, err
}

// Names is a page of a listing.
type Names struct {
	Shards []string `json:"shards"`
	More   bool     `json:"more"`
}

func (o *routes) names(r *http.Request) (any, error) {
	const pageShards = 10_000
	prefix, err := prefixOf(r)
	if err != nil {
		return nil, err
	}
	page, err := o.Names(r.Context(), prefix, r.URL.Query().Get("after"), pageShards)
	return Names{page.Shards, page.More}, err
}

// History is the versions of a shard that are kept, newest first.
type History struct {
	Versions []Change `json:"versions"`
	// Floor is the version that a restored cluster shows for a shard that it has never had, in place of 0.
	Floor readgate.Position `json:"floor,omitzero"`
}

// A Change is a readgate.Change as people are told it.
type Change struct {
	Version readgate.Position `json:"version"`
	By      string            `json:"by"`
	Time    time.Time         `json:"time,omitzero"`
	Bytes   int               `json:"bytes"`
	Deleted bool              `json:"deleted,omitzero"`
	Only    bool              `json:"only,omitzero"`
	// Erased is set if a purge has taken its content.
	Erased bool `json:"erased,omitzero"`
	// session is what By stands for.
	session string
}

func changeOf(c readgate.Change) Change {
	return Change{c.Version, readgate.ShowSession(c.Session), c.Time.UTC(), c.Bytes, c.Deleted, c.Only, c.Erased, c.Session}
}

func (o *routes) history(r *http.Request) (any, error) {
	name, err := shardOf(r)
	if err != nil {
		return nil, err
	}
	limit := math.MaxInt
	if r.URL.Query().Get("latest") == "true" {
		limit = 1
	}
	changes, err := o.changesAfter(r.Context(), name, 0, limit)
	if err == nil && changes == nil {
		err = errNoShard(name)
	}
	if err == nil && limit == 1 { // a command that has hung here must not go on to change what its operator has never seen
		err = cmp.Or(adminapi.CheckDate(r, bases{o}.shardChanged), adminapi.CheckNotOvertaken(r, bases{o}.shardOvertaken))
	}
	if err != nil {
		return nil, err
	}
	return History{changes, o.absence()}, nil
}

// absence returns the version that agents are shown only for a shard that the cluster has never had.
// After a loss they are shown the floor for others too.
func (o *routes) absence() readgate.Position {
	if m := o.Directory.Map(); m.Settings.Floor != m.LostBefore() {
		return m.Settings.Floor
	}
	return 0
}

func (o *routes) changesAfter(ctx context.Context, shard string, version readgate.Position, limit int) (changes []Change, err error) {
	history, err := o.LastChanges(ctx, shard, limit)
	for _, c := range history {
		if c.Version > version {
			changes = append(changes, changeOf(c))
		}
	}
	return changes, err
}
