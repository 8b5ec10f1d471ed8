package operator

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// changesWait is how long a request for changes waits, if it asks to. It is short, so that a client can tell a silent node from a quiet cluster.
const changesWait = time.Second

// Changes is a page of the record of commits.
type Changes struct {
	Commits []Commit `json:"commits"`
	// Next is the following page's since. Unless More is set, the page reaches the request's until, or the present.
	Next readgate.Position `json:"next"`
	More bool              `json:"more"`
	// AllEpochs says that holder/name was looked for in every epoch. The commands of version 8 ask for it.
	AllEpochs bool `json:"all_epochs"`
}

// A Commit is a record.Commit as people are told it.
type Commit struct {
	Position readgate.Position `json:"position"`
	Time     time.Time         `json:"time"`
	Session  string            `json:"session"`
	Forced   bool              `json:"forced,omitzero"`
	// Observed is how it would have ended, if it was applied in observe mode.
	Observed readgate.Code `json:"observed,omitzero"`
	Writes   []Write       `json:"writes"`
}

// A Write is what a commit did to one shard, whose version was Before until then.
type Write struct {
	Shard   string            `json:"shard"`
	Before  readgate.Position `json:"before"`
	Existed bool              `json:"existed"`
	Created bool              `json:"created,omitzero"`
	Deleted bool              `json:"deleted,omitzero"`
	// From is the shard that it copied, if it did.
	From string `json:"from,omitzero"`
}

func commitOf(c *record.Commit) Commit {
	shown := Commit{Position: c.Position, Time: c.Time.UTC(), Session: readgate.ShowSession(c.Session), Forced: c.Forced, Writes: []Write{}}
	if c.Observed != 0 {
		shown.Observed = c.Observed.Code()
	}
	for _, w := range c.Writes {
		if !readgate.IsSystemShard(w.Shard) {
			shown.Writes = append(shown.Writes, Write{w.Shard, w.Before, w.Existed, !w.Existed && !w.Deleted, w.Deleted, w.From})
		}
	}
	return shown
}

func (o *routes) changes(r *http.Request) (any, error) {
	q, err := o.queryOf(r)
	if err != nil {
		return nil, err
	}
	changes := Changes{Commits: []Commit{}, Next: q.After, AllEpochs: true}
	if r.URL.Query().Get("until") != "" && q.Through <= q.After {
		if r.URL.Query().Get("since") == "" && q.Through < q.After { // all that is asked for lies before the record
			reach, err := o.RecordReach(r.Context())
			return nil, cmp.Or(err, errBefore(reach))
		}
		return changes, nil
	}
	page, err := o.commitsInAnyEpoch(r.Context(), q)
	if err != nil {
		return nil, o.explainGone(r.Context(), q.After, err)
	}
	for i := range page.Commits {
		changes.Commits = append(changes.Commits, commitOf(&page.Commits[i]))
	}
	changes.Next, changes.More = page.Through, page.More
	return changes, nil
}

// commitsInAnyEpoch is Commits, but a session that is spelt holder/name stands for that name in every epoch that the holder has been in.
// Replicas compare whole names or their starts. So they are asked for all the holder's commits, unless there has been no epoch but 0.
func (o *routes) commitsInAnyEpoch(ctx context.Context, q record.Query) (*record.Page, error) {
	holder, owned := access.HolderIn(q.Session + q.SessionPrefix)
	if !owned {
		q.Session, q.SessionPrefix = readgate.WithoutFirstEpoch(q.Session), readgate.WithoutFirstEpoch(q.SessionPrefix)
		return o.Commits(ctx, q)
	}
	var page *record.Page
	for { // the first epoch may begin while the page is awaited
		several, err := o.server.HasHadEpochs(ctx)
		if err != nil || page != nil && !several {
			return page, err
		} else if several {
			break
		}
		if page, err = o.Commits(ctx, q); err != nil {
			return nil, err
		}
	}
	wanted := q.Filter
	q.Session, q.SessionPrefix = "", holder
	page, err := o.Commits(ctx, q)
	if err == nil {
		page.Commits = slices.DeleteFunc(page.Commits, func(c record.Commit) bool {
			return !wanted.Takes(readgate.WithoutEpoch(c.Session), c.Writes[0].Shard)
		})
	}
	return page, err
}

func (o *routes) queryOf(r *http.Request) (q record.Query, err error) {
	ctx, query := r.Context(), r.URL.Query()
	if q.Prefix, err = prefixOf(r); err != nil {
		return q, err
	}
	switch name := query.Get("session"); {
	case strings.HasSuffix(name, "/*"):
		q.SessionPrefix = strings.TrimSuffix(name, "*")
	case commandSessions[name] != "":
		q.Session = commandSessions[name]
	default:
		q.Session = name
	}
	if q.Limit = api.DefaultPageCommits; query.Get("limit") != "" {
		if q.Limit, err = strconv.Atoi(query.Get("limit")); err != nil || q.Limit < 1 {
			return q, api.Problemf(api.BadRequest, "The limit must be a whole number from 1 up: fix it or leave it out.")
		}
	}
	if query.Has("wait") {
		q.Wait = changesWait
		adminapi.Routine(r)
	}
	if q.After, err = o.positionOf(ctx, query.Get("since")); err == nil && query.Get("until") != "" {
		q.Through, err = o.positionOf(ctx, query.Get("until"))
	}
	return q, o.explainGone(ctx, 0, err)
}

// commandSessions has the sessions of the operator's commands, by the names that they are shown with.
var commandSessions = func() map[string]string {
	sessions := map[string]string{}
	for _, command := range []string{"put", "rm", "revert", "import", "restore", "sync"} {
		session := readgate.SystemSession(command)
		sessions[readgate.ShowSession(session)] = session
	}
	return sessions
}()

// positionOf reads a position, a time or "now". Nothing stands for the start of the record.
func (o *routes) positionOf(ctx context.Context, text string) (readgate.Position, error) {
	if text == "" || text == "now" {
		reach, err := o.RecordReach(ctx)
		if text == "" {
			return reach.Since, err
		}
		return reach.Head, err
	}
	if position, err := strconv.ParseUint(text, 10, 53); err == nil {
		return readgate.Position(position), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, api.Problemf(api.BadRequest, "%.40q is neither a position nor a time: give one such as 1041 or 2027-01-31T09:00:00Z, or now.", text)
	}
	return o.PositionAt(ctx, t)
}

// explainGone says how far back the record goes, if err is that a position lies before that.
func (o *routes) explainGone(ctx context.Context, position readgate.Position, err error) error {
	if codeOf(err) != readgate.ChangesGone {
		return err
	}
	if reach, unknown := o.RecordReach(ctx); unknown == nil && position < reach.Since {
		return errBefore(reach)
	}
	return err
}

func errBefore(reach record.Reach) error {
	return api.Problemf(readgate.ChangesGone, "The record of commits begins after position %d, at %s: ask for nothing earlier.",
		reach.Since, reach.Time.Add(time.Second).UTC().Format(time.RFC3339))
}
