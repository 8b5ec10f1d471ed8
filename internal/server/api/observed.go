package api

import "readgate"

// Observed tells the author of a commit that was applied in observe mode how it would otherwise have ended.
type Observed struct {
	// WouldBe is "accepted", or the code of the error that the commit was spared.
	WouldBe readgate.Code `json:"would_be"`
	Stale   []Stale       `json:"stale,omitempty"`
	Shards  []string      `json:"shards,omitempty"`
}

// Accepted is the answer to an accepted commit.
type Accepted struct {
	Position readgate.Position `json:"position"`
	Merged   []string          `json:"merged,omitempty"` // the shards whose new text has others' changes too
	Observed *Observed         `json:"observed,omitzero"`
}

// Accepted returns the answer to the caller's last commit, which must have been accepted.
func (c *Caller) Accepted() Accepted {
	o := &c.Outcome
	if o.Observed == 0 {
		return Accepted{Position: o.Position, Merged: o.Merged}
	}
	stale := c.staleRead(o.Stale, false, false).Stale
	for i := range stale {
		stale[i].Diff = "" // there is nothing to fetch again, and the link may hold a token
	}
	return Accepted{o.Position, o.Merged, &Observed{o.Observed.Code(), stale, o.Shards}}
}
