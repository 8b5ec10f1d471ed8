package continuous

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/archive"
)

// strictest has the value, for each setting that can let a stale commit through, under which none gets through.
var strictest = cluster.Choices{cluster.ReadScope: "session", cluster.BehindHTTPProxy: "false", cluster.Parts: ""}

// settingsAt returns those of a target in a chain's last piece, given the base's. If the backup cannot say, it returns some that enforce, and a doubt.
//
// A segment of a cluster that knew its past has the settings of all its positions, and a base inside one has those of its own.
// Any other object has those of about the time when it was made, which is near its end unless the cluster had more by then.
func (p *Place) settingsAt(ctx context.Context, all catalog, c chain, at target, ofBase cluster.Choices) (settings cluster.Choices, doubt string, err error) {
	if at.settings != nil {
		return at.settings, "", nil
	}
	later, dated := archive.Header{Settings: ofBase}, false
	if n := len(c.segments); n == 0 {
		dated, err = p.insideDated(ctx, all.segments, c.base.Position)
	} else {
		later, err = p.header(ctx, c.segments[n-1])
		dated = later.SettingsSince != 0
	}
	if dated || err != nil {
		return later.Settings, "", err
	}
	earlier, known := ofBase, c.base.Point
	for _, segment := range slices.Backward(c.segments) {
		if segment == c.segments[len(c.segments)-1] && (segment.Position != at.Position || segment.Time.After(at.Time)) {
			continue
		}
		h, err := p.header(ctx, segment)
		if err != nil {
			return nil, "", err
		} else if h.SettingsSince != 0 || !h.Span.More {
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

// insideDated reports whether a position lies in a sound segment that says when its settings began.
func (p *Place) insideDated(ctx context.Context, segments []piece, position readgate.Position) (bool, error) {
	for _, segment := range segments {
		if segment.after < position && position <= segment.Position {
			if h, err := p.header(ctx, segment); h.SettingsSince != 0 || err != nil && !isDamage(err) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
