package operator

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// Grounds are a commit and the reads that it rested on. A read has Changes if its subject has changed since the commit.
// If the query has besides, the reads of that commit are left out.
type Grounds struct {
	Commit
	Reads []Read `json:"reads"`
	// Omitted counts the reads for which the record had no room. If Unknown is set, there may have been any others.
	Omitted int  `json:"omitted_reads,omitzero"`
	Unknown bool `json:"reads_unknown,omitzero"`
}

func (o *routes) commitAt(ctx context.Context, text string) (*record.Commit, error) {
	number, err := strconv.ParseUint(text, 10, 53)
	if err != nil || number == 0 {
		return nil, api.Problemf(api.BadRequest, "%.40q is not a commit's position: take one from readgate changes, or a version from readgate history.", text)
	}
	position := readgate.Position(number)
	found, err := o.FindCommits(ctx, []record.Ref{{Position: position}})
	if err != nil {
		return nil, err
	}
	c := found[0]
	if c == nil {
		reach, err := o.RecordReach(ctx)
		switch {
		case err != nil:
			return nil, err
		case position <= reach.Since:
			return nil, errBefore(reach)
		}
		return nil, api.Problemf(api.NotFound, "No accepted commit has position %d: take one from readgate changes, or a version from readgate history.", position)
	}
	return c, nil
}

func (o *routes) grounds(r *http.Request) (any, error) {
	ctx, query := r.Context(), r.URL.Query()
	c, err := o.commitAt(ctx, query.Get("position"))
	if err != nil {
		return nil, err
	}
	grounds := Grounds{Commit: commitOf(c), Reads: []Read{}, Unknown: true}
	if c.ReadSet == nil {
		return grounds, nil
	}
	if query.Has("besides") {
		other, err := o.commitAt(ctx, query.Get("besides"))
		if err != nil {
			return nil, err
		} else if other.ReadSet != nil {
			c.ReadSet = new(*c.ReadSet)
			c.ReadSet.Reads = readsBesides(c.ReadSet.Reads, other.ReadSet.Reads)
		}
	}
	inputs, err := o.Inputs(ctx, c)
	grounds.Reads, grounds.Omitted, grounds.Unknown = readsOf(inputs), c.ReadSet.Omitted, c.ReadSet.Unknown
	return grounds, cmp.Or(err, hidePurged(ctx, o, grounds.Reads))
}

// readsBesides returns the reads that are not among some others. Both are in a read set's order.
func readsBesides(reads, others []record.Read) (fresh []record.Read) {
	for rest := reads; len(rest)+len(others) > 0; {
		switch {
		case len(rest) > 0 && len(others) > 0 && rest[0].Read == others[0].Read:
			rest, others = rest[1:], others[1:]
		case len(others) == 0 || len(rest) > 0 && rest[0].Compare(others[0].Subject) <= 0:
			fresh, rest = append(fresh, rest[0]), rest[1:]
		default:
			others = others[1:]
		}
	}
	return fresh
}

func readsOf(inputs []readgate.Stale) []Read {
	reads := make([]Read, len(inputs))
	for i := range inputs {
		reads[i] = readOf(&inputs[i])
	}
	return reads
}

// Outdated is what was found among a page of a folder's shards.
type Outdated struct {
	Shards []OutdatedShard `json:"shards"`
	// Checked counts the page's shards, and Unknown those that may be outdated by a read which the record lacks.
	Checked int `json:"checked"`
	Unknown int `json:"unknown"`
	// Next is the following page's after, if there is one.
	Next string `json:"next,omitzero"`
}

// An OutdatedShard has a current version whose commit read something that has changed since.
type OutdatedShard struct {
	Shard   string            `json:"shard"`
	Version readgate.Position `json:"version"`
	By      string            `json:"by"`
	Time    time.Time         `json:"time"`
	// Inputs are the first of the reads that have changed, and MoreInputs counts the others.
	Inputs     []Read `json:"inputs"`
	MoreInputs int    `json:"more_inputs,omitzero"`
}

func (o *routes) outdated(r *http.Request) (any, error) {
	// Each shard's commit may have thousands of reads, so a page is made in steps, for as long as there is time.
	const stepShards, pageShards, pageTime, maxInputs = 256, 4096, time.Second, 10
	prefix, err := prefixOf(r)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	page, err := o.Names(r.Context(), prefix, r.URL.Query().Get("after"), pageShards)
	if err != nil {
		return nil, err
	}
	found := Outdated{Shards: []OutdatedShard{}}
	for step := range slices.Chunk(page.Shards, stepShards) {
		origins, err := o.Origins(r.Context(), step)
		if err != nil {
			return nil, err
		}
		for _, origin := range origins {
			switch c, shown := origin.Commit, min(len(origin.Changed), maxInputs); {
			case shown > 0:
				inputs := readsOf(origin.Changed[:shown])
				if err := hidePurged(r.Context(), o, inputs); err != nil {
					return nil, err
				}
				found.Shards = append(found.Shards, OutdatedShard{
					origin.Shard, c.Position, readgate.ShowSession(c.Session), c.Time.UTC(), inputs, len(origin.Changed) - shown,
				})
			case c == nil || c.ReadSet.Omitted > 0 || c.ReadSet.Unknown || c.Session == gateway.RestoreSession:
				found.Unknown++
			}
		}
		if found.Checked += len(step); time.Since(began) > pageTime {
			break
		}
	}
	if found.Checked > 0 && (page.More || found.Checked < len(page.Shards)) {
		found.Next = page.Shards[found.Checked-1]
	}
	return found, nil
}
