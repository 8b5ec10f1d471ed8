package arrival

// Nodes tell each other of uploads and of tools' rejections, but all may restart together. So each also keeps the latest words on its disk.

import (
	"slices"
	"time"
)

// maxKept bounds those words.
const maxKept = 1 << 12

// kept has the words that the node has given or heard, oldest first. It needs the table's lock.
type kept struct {
	words   []Doubt
	changed chan struct{}
}

func (k *kept) add(d Doubt) {
	if kind := d.Sighting.Kind; kind != Upload && kind != StaleListing {
		return
	}
	k.words = append(k.words[max(0, len(k.words)+1-maxKept):], d)
	select {
	case k.changed <- struct{}{}:
	default:
	}
}

// KeptChanged returns a channel that gets a token when KeptWords has a new one.
func KeptChanged(t *Table) <-chan struct{} { return t.kept.changed }

// KeptWords returns the words that are to outlast a restart. Their times count from now.
func KeptWords(t *Table, now time.Time) []Doubt {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept.words = slices.DeleteFunc(t.kept.words, func(d Doubt) bool { return d.FirstByte+d.Sighting.Kind.keptFor() <= t.Since(now) })
	words := slices.Clone(t.kept.words)
	for i := range words {
		words[i].FirstByte -= t.Since(now)
	}
	return words
}

// Recall enters as hearsay what KeptWords returned at some time, in an earlier process.
func Recall(t *Table, words []Doubt, then time.Time) {
	for _, d := range words {
		if d.FirstByte, d.Dated = min(0, t.Since(then))+d.FirstByte, false; d.Sighting.Kind != 0 {
			t.enterSighting(sighted{heardDoubt: heardDoubt{d, d.FirstByte + KeepSightingsFor}, shared: true})
		}
	}
}

func (k SightingKind) keptFor() time.Duration {
	if k == StaleListing {
		return keepStaleListingsFor
	}
	return KeepSightingsFor
}
