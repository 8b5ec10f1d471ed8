package api

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"readgate"
)

// A Stale is a counted read whose subject has moved on.
type Stale struct {
	Subject
	Read    readgate.Shown `json:"read"`
	Current readgate.Shown `json:"current"`
	By      string         `json:"by,omitzero"` // the session that moved it
	// Carried marks a read made before the session's last accepted commit.
	Carried bool `json:"carried,omitzero"`
	// Diff links to what has changed. Fetching it is a read of the shard.
	Diff string `json:"diff,omitzero"`
	// Link takes its place for a part, and reads that again.
	Link string `json:"link,omitzero"`
}

const undeliveredDetail = `Nothing was written, because a fetch that you need did not count: its connection was reset, lost or left open, so fetch %s again, ` +
	`with a client that reads the whole answer and obeys "Connection: close" without a TCP reset (SO_LINGER 0), revise your plan, then send a new commit with a new idempotency key, if you use one.`

const cancelledDetail = `Nothing was written, because a read that you need did not count, and your client has cancelled a call, which undoes its read even after the answer: ` +
	`read %s again, revise your plan, then send a new commit with a new idempotency key, if you use one, and if this happens again, ` +
	`tell your operator that the client cancels answered calls, as the TypeScript SDK does if it is given "signal" and not "timeout".`

// wholeOverMCP is for a shard under --parts, where MCP's bare read gives an outline, which would not help.
const wholeOverMCP = ` (with the tool "read", set "whole" to true)`

func (c *Caller) rejection(o readgate.Outcome) *Problem {
	if o.Verdict == readgate.StaleRead {
		p := c.staleRead(o.Stale, o.Undelivered, o.Cancelled)
		if o.NotMerged != "" {
			p.NotMerged = "Your text could not be merged, because " + o.NotMerged + "."
		}
		return p
	}
	var p *Problem
	switch {
	case o.Verdict == readgate.OutOfBounds:
		p = Problemf(OutOfBounds, `Nothing was written, because the sum in %s would break its "min" or "max": plan with another amount, or repeat this add later, with a new idempotency key.`, some(o.Shards))
	case o.Verdict == readgate.NothingToTake:
		return Problemf(NothingToTake, "There is nothing to take: stop, or repeat this take later, with a new idempotency key.")
	case o.Verdict == readgate.UnreadTarget && len(o.ToRead) == 0:
		p = Problemf(UnreadTarget, "Nothing was done, because the request was delayed too long to be checked against your reads: if it still fits what you last read, send it again with a new idempotency key, if you use one.")
	case o.NotMerged != "":
		p = Problemf(UnreadTarget, "Nothing was written, because your text might undo others' work: read %s again, make your change on what that shows, "+
			"then send a new commit with a new idempotency key, if you use one.", some(o.ToRead))
		p.NotMerged = "Your text was not stored, because " + o.NotMerged + "."
	case o.Undelivered:
		p = Problemf(UnreadTarget, undeliveredDetail, some(o.ToRead))
	case o.Cancelled:
		p = Problemf(UnreadTarget, cancelledDetail, some(o.ToRead))
	case o.Verdict == readgate.UnreadTarget && slices.ContainsFunc(o.ToRead, c.Gateway.InParts):
		p = Problemf(UnreadTarget, `Nothing was written, because you have not read what you would change in %s: for edits, read the section, pointer or lines that you would edit, as they are now; `+
			`for any other write, or if that did not help, read the whole shard`+wholeOverMCP+`; then send a new commit with a new idempotency key, if you use one.`, some(o.ToRead))
	case o.Verdict == readgate.UnreadTarget:
		p = Problemf(UnreadTarget, "Nothing was written, because you have not read what you would change: read %s, then send a new commit with a new idempotency key, if you use one.", some(o.ToRead))
	default:
		p = Problemf(NotYourTurn, "Nothing was written, because another writer has its turn: read %s again, then send a new commit with a new idempotency key, if you use one.", some(o.Shards))
	}
	p.Shards = o.Shards // all are this commit's own targets or sources
	return p
}

func (c *Caller) staleRead(reads []readgate.ShownRead, undelivered, cancelled bool) *Problem {
	stale := make([]Stale, 0, len(reads))
	var names []string
	for _, r := range reads {
		// A wider token of the same holder may have read for this session.
		if !c.Grant.MayRead(r.Name) {
			continue
		}
		s := Stale{Subject: subjectOf(r.Subject), Read: r.Version, Current: r.Current, By: c.Grant.Describe(r.By), Carried: r.Carried}
		switch {
		case s.Feed:
			if !c.hasTokenInURL() {
				s.Link = c.feedLink(r)
			}
			names = append(names, "the feed of "+r.Name+"*")
		case r.IsSearch():
			if !c.hasTokenInURL() {
				s.Link = c.searchLink(r.Subject)
			}
			names = append(names, "a search of "+r.Name+"*")
		case r.Listing:
			names = append(names, r.Name+"*")
		case s.Part != nil && s.Part.Add != nil:
			names = append(names, r.Name)
		case s.Part != nil:
			if !c.hasTokenInURL() {
				s.Link = c.partLink(r.Subject)
			}
			names = append(names, r.Name+"?"+string(r.Question))
		default:
			if !c.hasTokenInURL() {
				s.Diff = c.diffLink(r.Name, r.Version)
			}
			names = append(names, r.Name)
		}
		stale = append(stale, s)
	}
	var p *Problem
	switch {
	case len(stale) < len(reads):
		p = Problemf(StaleRead, "Nothing was written, because this session relies on changed shards that your token may not read: stop and tell your operator.")
	case undelivered:
		p = Problemf(StaleRead, undeliveredDetail, some(names))
	case cancelled:
		p = Problemf(StaleRead, cancelledDetail, some(names))
	case slices.ContainsFunc(stale, func(s Stale) bool { return s.Feed }):
		p = Problemf(StaleRead, staleFeedDetail, some(names))
	case slices.ContainsFunc(reads, func(r readgate.ShownRead) bool { return r.IsSearch() }):
		p = Problemf(StaleRead, staleSearchDetail, some(names))
	case len(reads) == 1 && reads[0].Whole() && slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.RestsOn != nil && w.Shard == reads[0].Name }):
		p = Problemf(StaleRead, `Nothing was written, because %s is not at version %d, which you relied on: read it again, revise your plan, then send a new commit with the "version" that this read shows, and a new idempotency key if you use one.`, some(names), reads[0].Version)
	case slices.ContainsFunc(stale, func(s Stale) bool { return s.Part != nil && s.Part.Add != nil }):
		p = Problemf(StaleRead, `Nothing was written, because %s changed, and an "add" under "stale" that broke its bounds may now fit: read again all else that is named there, revise your plan, then send a new commit with a new idempotency key, and either repeat exactly that add in it or first read its whole shard.`, some(names))
	case slices.ContainsFunc(stale, func(s Stale) bool { return s.Shard != "" && s.Part == nil && c.Gateway.InParts(s.Shard) }):
		p = Problemf(StaleRead, `Nothing was written, because %s changed after you read it: read again all that is under "stale", exactly the "part" where one is named and otherwise the whole`+
			wholeOverMCP+`, revise your plan, then send a new commit with a new idempotency key, if you use one.`, some(names))
	case slices.ContainsFunc(stale, func(s Stale) bool { return s.Part != nil }):
		p = Problemf(StaleRead, `Nothing was written, because %s changed after you read it: read again all that is under "stale", and exactly the "part" where one is named, even if it is gone, revise your plan, then send a new commit with a new idempotency key, if you use one.`, some(names))
	default:
		orDiff := ` (or its "diff")`
		if c.hasTokenInURL() {
			orDiff = ""
		}
		p = Problemf(StaleRead, `Nothing was written, because %s changed after you read it: fetch again every shard%s and every listing (to its last page, and not shallow) under "stale", revise your plan, then send a new commit with a new idempotency key, if you use one.`, some(names), orDiff)
	}
	p.Stale, p.Hidden = stale, len(reads)-len(stale)
	return p
}

// hasTokenInURL reports whether a link would have to repeat the token, which a model must not be shown.
func (c *Caller) hasTokenInURL() bool { return strings.Contains(c.LinkPrefix, "/t/") }

func (c *Caller) diffLink(shard string, from readgate.Shown) string {
	path := (&url.URL{Path: shard}).EscapedPath()
	return c.LinkPrefix + "/v1/diffs/" + path + "?from=" + strconv.FormatUint(uint64(from), 10) + c.LinkQuery
}

// some quotes the first few names, for a sentence.
func some(names []string) string {
	const shown = 3
	quoted := slices.Clone(names[:min(len(names), shown)])
	for i, name := range quoted {
		quoted[i] = strconv.Quote(name)
	}
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(quoted, ", "), len(names)-shown)
	}
	return strings.Join(quoted, ", ")
}
