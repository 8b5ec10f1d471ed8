package faulttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// After a vouch, agents are shown the floor in place of any lower version. The checker knows nothing of that.

// floors returns those that leaders have said they would set.
func (c *trial) floors() (floors []readgate.Position) {
	line := regexp.MustCompile(`putting every session in quarantine.*\bfloor\W+(\d+)`)
	for _, n := range c.nodes {
		log, err := os.ReadFile(n.Dir + ".log")
		must(c.t, err)
		for _, match := range line.FindAllSubmatch(log, -1) {
			var floor readgate.Position
			_, err = fmt.Sscan(string(match[1]), &floor)
			must(c.t, err)
			floors = append(floors, floor)
		}
	}
	return floors
}

// versionsOf returns a shard's versions as operators are told them, in order and after a 0.
func (c *trial) versionsOf(shard string) []readgate.Position {
	var kept struct {
		Versions []struct {
			Version readgate.Position `json:"version"`
		} `json:"versions"`
	}
	a := c.expect(http.StatusOK, c.serving()[0], "GET", "/v1/admin/history?name="+url.QueryEscape(shard), "", "")
	must(c.t, json.Unmarshal([]byte(a.body), &kept))
	versions := []readgate.Position{0}
	for _, v := range slices.Backward(kept.Versions) {
		versions = append(versions, v.Version)
	}
	return versions
}

// beneathFloors returns the path of a copy of a history, which has the version that each floor stood for. The checker holds those
// to the commits and the contents, so a lost commit still shows. No GET or HEAD may be below the floor once one has shown that,
// and the agents must have had commits accepted above it.
func (c *trial) beneathFloors(path string) string {
	floors, versions := c.floors(), map[string][]readgate.Position{}
	if floors == nil {
		c.t.Fatal("the vouch has set no floor")
	}
	lower := func(shard string, shown *readgate.Position) {
		if !slices.Contains(floors, *shown) {
			return
		} else if versions[shard] == nil {
			versions[shard] = c.versionsOf(shard)
		}
		above, _ := slices.BinarySearch(versions[shard], *shown)
		*shown = versions[shard][above-1]
	}
	in, err := os.Open(path)
	must(c.t, err)
	defer in.Close()
	out, err := os.Create(path + ".beneath")
	must(c.t, err)
	defer out.Close()
	ops, err := history.NewReader(in)
	must(c.t, err)
	lowered, err := history.NewWriter(out, ops.Header)
	must(c.t, err)

	var lastBelow, firstAbove, op history.Op
	acceptsAbove := 0
	for err = ops.Read(&op); err == nil; err = ops.Read(&op) {
		switch below := op.Version < slices.Min(floors); {
		case op.Kind != history.Get && op.Kind != history.Head || op.Status != http.StatusOK && op.Status != http.StatusNotFound:
		case below && op.StartNanos > lastBelow.StartNanos:
			lastBelow = op
		case !below && (firstAbove.EndNanos == 0 || op.EndNanos < firstAbove.EndNanos):
			firstAbove = op
		}
		if op.Kind == history.Commit && op.Status == http.StatusOK && op.Position > slices.Min(floors) {
			acceptsAbove++
		}
		lower(op.Shard, &op.Version)
		for i := range op.Stale {
			lower(op.Stale[i].Shard, &op.Stale[i].Read)
			lower(op.Stale[i].Shard, &op.Stale[i].Current)
		}
		lowered.Write(&op)
	}
	if must(c.t, lowered.Close()); !errors.Is(err, io.EOF) {
		c.t.Fatal(err)
	} else if firstAbove.EndNanos < lastBelow.StartNanos {
		c.t.Errorf("the floors are %v, and %v came after %v", floors, lastBelow, firstAbove)
	}
	if c.t.Logf("%d commits were accepted above the floor", acceptsAbove); acceptsAbove == 0 {
		c.t.Fail()
	}
	return out.Name()
}
