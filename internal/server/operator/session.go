package operator

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/monitor"
)

// A Session is what counts for a session, and what has become of it.
type Session struct {
	Name  string `json:"name"` // in full
	Reads []Read `json:"reads"`
	// Hidden counts the reads that the caller's token may not see, and HiddenStale the stale among them, or those that let only a merge pass.
	Hidden      int  `json:"hidden,omitzero"`
	HiddenStale int  `json:"hidden_stale,omitzero"`
	Pruned      bool `json:"pruned"`
	// Quarantine is set if the cluster treats every session that it has not seen reset as pruned.
	Quarantine bool         `json:"quarantine"`
	Room       gateway.Room `json:"distinct_reads"`
	// Observing is set if observe mode is on for the cluster, or for a token of the session's holder. The quarantine holds even then.
	Observing bool `json:"observing,omitzero"`
	monitor.Findings
}

// A Read is a counted read of a shard or its Part or, if Listing is set, of a prefix. With both it is a search.
type Read struct {
	Name    string            `json:"name"`
	Listing bool              `json:"listing,omitzero"`
	Part    readgate.Question `json:"part,omitzero"`
	Read    readgate.Position `json:"read"`
	Current readgate.Position `json:"current"`
	Carried bool              `json:"carried,omitzero"`
	// Moved is the version of a declared shard that has changed, though the read is not stale. OnlyMerge is set if it stops every commit but a merge into that.
	Moved     readgate.Position `json:"moved,omitzero"`
	OnlyMerge bool              `json:"only_merge,omitzero"`
	// Changes are the last few since the read, newest first. A stale or moved read has one at least.
	Changes []Change `json:"changes,omitzero"`
}

func readOf(s *readgate.Stale) Read {
	read := Read{Name: s.Name, Listing: s.Listing, Part: s.Question, Read: s.Version, Current: s.Current, Carried: s.Carried}
	if read.Current > read.Read {
		read.Changes = []Change{{Version: read.Current, By: readgate.ShowSession(s.By), session: s.By}}
	}
	return read
}

const maxChanges = 10

func (o *routes) session(r *http.Request, grant *access.Grant) (any, error) {
	name, err := o.sessionOf(r, grant)
	if err != nil {
		return nil, err
	}
	if !grant.Admin { // a launcher may ask about each of its agents
		adminapi.Routine(r)
	}
	ctx := r.Context()
	standing, err := o.Standing(ctx, name)
	if err != nil {
		return nil, err
	}
	s := Session{Name: name, Reads: []Read{}, Pruned: standing.Pruned, Quarantine: o.Directory.Map().Settings.Restored, Room: standing.Room}
	holder, _, _ := strings.Cut(readgate.WithoutEpoch(name), "/")
	if !s.Pruned || !s.Quarantine {
		s.Observing = o.Directory.Map().Settings.Rules.Observe || slices.Contains(o.server.ObservedHolders(ctx), holder)
	}
	for _, counted := range standing.Reads {
		stale := readgate.Stale{Read: readgate.Read{Subject: counted.Subject, Version: readgate.Position(counted.Version), Carried: counted.Carried}, Current: readgate.Position(counted.Current), By: counted.By}
		read := readOf(&stale)
		if spared := standing.Spared[counted.Subject]; spared.Current > counted.Version {
			read.Moved, read.OnlyMerge = readgate.Position(spared.Current), spared.OnlyMerge
			read.Changes = []Change{{Version: read.Moved, By: readgate.ShowSession(spared.By), session: spared.By}}
		}
		if grant.MayRead(read.Name) {
			s.Reads = append(s.Reads, read)
		} else if s.Hidden++; read.Current > read.Read || read.OnlyMerge {
			s.HiddenStale++
		}
	}

	var group errgroup.Group
	group.SetLimit(64)
	group.Go(func() error {
		s.Findings = monitor.Survey(ctx, o.node, 0, monitor.Filter{Session: name}).Findings
		return nil
	})
	for i := range s.Reads {
		if read := &s.Reads[i]; read.Changes != nil && !read.Listing {
			group.Go(func() error {
				changes, err := o.changesAfter(ctx, read.Name, read.Read, maxChanges)
				if len(changes) > 0 {
					read.Changes = changes
				}
				return err
			})
		}
	}
	err = cmp.Or(group.Wait(), hidePurged(ctx, o, s.Reads))
	if !grant.Admin {
		s.redact(grant)
	}
	return s, err
}

func listSessions(n *node.Node, r *http.Request) (any, error) {
	query := r.URL.Query()
	if !utf8.ValidString(query.Get("holder") + query.Get("text")) {
		return nil, api.Problemf(api.BadRequest, "Give the holder and the text in UTF-8, as sessions' names are.")
	}
	q := monitor.SessionQuery{Holder: strings.TrimSuffix(query.Get("holder"), "/"), Text: query.Get("text"), Losing: query.Get("losing") == "true"}
	var err error
	if q.Limit, err = strconv.Atoi(cmp.Or(query.Get("limit"), "50")); err != nil || q.Limit < 1 || q.Limit > monitor.MaxSessions {
		return nil, api.Problemf(api.BadRequest, "Give a limit from 1 to %d, and narrow the list by holder or text to see others.", monitor.MaxSessions)
	}
	within, err := time.ParseDuration(cmp.Or(query.Get("within"), "0"))
	if q.WithinMillis = (within + time.Millisecond - 1).Milliseconds(); err != nil || within < 0 {
		return nil, api.Problemf(api.BadRequest, "Give within a length of time, such as 10m.")
	}
	return monitor.ListSessions(r.Context(), n, q), nil
}

// sessionOf returns the full name of the session that a request asks about. An admin
// gives that. A launcher gives the name of one of its own, with or without its holder.
func (o *routes) sessionOf(r *http.Request, grant *access.Grant) (string, error) {
	name := r.URL.Query().Get("name")
	if name == "" {
		return "", api.Problemf(api.NoSession, "Name a session: as holder/name, if its agent uses a token.")
	}
	if grant.Admin {
		return o.server.FullName(r.Context(), name)
	}
	if rest, full := strings.CutPrefix(readgate.WithoutFirstEpoch(name), grant.Qualify("")); full {
		name = rest
	} else {
		name = strings.TrimPrefix(name, grant.Holder+"/")
	}
	if grant.Session != "" && name != grant.Session {
		return "", api.Problemf(api.Forbidden, "Your token is for the session %q alone: ask about that one.", grant.Session)
	}
	return grant.Qualify(name), nil
}

// redact takes out the names of the shards that a token may not read, and of other holders' sessions.
func (s *Session) redact(grant *access.Grant) {
	hide := func(c *monitor.Cause) {
		if !c.BySystem {
			c.By = grant.Describe(c.By)
		}
		if !grant.MayRead(c.Name) {
			*c = monitor.Cause{}
		}
	}
	for _, read := range s.Reads {
		for i := range read.Changes {
			read.Changes[i].By = grant.Describe(read.Changes[i].session)
		}
	}
	for _, rejection := range s.Rejections {
		for i := range rejection.Causes {
			hide(&rejection.Causes[i])
		}
	}
	for i := range s.Troubles {
		hide(&s.Troubles[i].Cause)
	}
}
