package continuous

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/archive"
)

// strictest has the value, for each setting that can let a stale commit through, under which none gets through.
var strictest = cluster.Choices{cluster.ReadScope: "session", cluster.BehindHTTPProxy: "false", cluster.Parts: ""}

// settingsAt returns those of a target in a chain's last piece, given the base's. If the backup cannot say, it returns some that enforce, and a doubt.
//
// A segment of a cluster that knew its past has the settings of all its positions. Any other has those of
// the time when it was made, which are those of its last position unless the cluster had more by then.
func (p *Place) settingsAt(ctx context.Context, c chain, at target, ofBase cluster.Choices) (settings cluster.Choices, doubt string, err error) {
	switch {
	case at.settings != nil:
		return at.settings, "", nil
	case len(c.segments) == 0:
		return ofBase, "", nil
	}
	endsWithThem := func(h archive.Header) bool { return h.SettingsSince != 0 || !h.Span.More }
	last := c.end()
	later, err := p.header(ctx, c.segments[len(c.segments)-1])
	if err != nil || later.SettingsSince != 0 || endsWithThem(later) && last.Position == at.Position && !last.Time.After(at.Time) {
		return later.Settings, "", err
	}
	earlier, known := ofBase, c.base.Point
	for _, segment := range slices.Backward(c.segments[:len(c.segments)-1]) {
		h, err := p.header(ctx, segment)
		if err != nil {
			return nil, "", err
		} else if endsWithThem(h) {
			earlier, known = h.Settings, segment.Point
			break
		}
	}
	settings, changed := cluster.Choices{}, cluster.Choices{}
	maps.Copy(settings, earlier)
	for name, value := range later.Settings {
		if value == earlier[name] {
			continue
		}
		if strict, ok := strictest[name]; ok {
			settings[name] = strict
		}
		changed[name] = value
	}
	settings[cluster.Observe] = "false" // it may have been off in between, even if it is on at both ends
	doubt = fmt.Sprintf("The backup does not say which settings the cluster had at that moment. The restore takes those of %v, but enforces: it gives %s.",
		known, strings.Join(settings.Flags(), " "))
	if len(changed) > 0 {
		doubt += fmt.Sprintf(" The next that the backup has differ by %s.", strings.Join(changed.Flags(), " "))
	}
	return settings, doubt + " Change any with readgate cluster set.", nil
}
