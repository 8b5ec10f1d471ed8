package gateway

import (
	"cmp"
	"context"
	"strings"

	"readgate"
	"readgate/internal/core/event"
)

// maxLevelPages bounds the pages of names that one page of a shallow listing is made from.
const maxLevelPages = 8

// page returns the names that a listing shows, as of a position.
func (g *Gateway) page(ctx context.Context, l *ListRequest, at readgate.Position) (page Page, err error) {
	if !l.Shallow {
		page.Shards, page.More, err = g.Partitions.Names(ctx, cmp.Or(l.Stem, l.Prefix), l.After, l.Limit, at)
		return page, err
	}
	after := l.After
	for pages := 0; pages == 0 || page.More && pages < maxLevelPages && len(page.Shards) < l.Limit; pages++ {
		names, more, err := g.Partitions.Names(ctx, cmp.Or(l.Stem, l.Prefix), after, l.Limit, at)
		if err != nil && pages == 0 {
			return Page{}, err
		} else if err != nil {
			break // the names so far are shown, with a cursor for the rest
		}
		for _, name := range names {
			if name <= after {
				continue // it is in the subfolder that was added last
			}
			if slash := strings.IndexByte(name[len(l.Prefix):], '/'); slash >= 0 {
				name = name[:len(l.Prefix)+slash+1]
			}
			page.Shards, after = append(page.Shards, name), Beyond(name)
		}
		page.More = more
	}
	if len(page.Shards) > l.Limit {
		page.Shards, page.More = page.Shards[:l.Limit], true
	}
	return page, nil
}

// reach returns the names that a page covers, or nil if that is all of them.
func (l *ListRequest) reach(page Page) *event.Reach {
	reach := event.Reach{After: l.After, Shallow: l.Shallow}
	if last := len(l.Stem) - 1; last >= 0 {
		justBefore := l.Stem[:last] + string([]byte{l.Stem[last] - 1, 0xff})
		reach.After, reach.Through = max(l.After, justBefore), l.Stem+"\xff"
	}
	if page.More && len(page.Shards) > 0 {
		reach.Through = Beyond(page.Shards[len(page.Shards)-1])
	}
	if reach == (event.Reach{}) {
		return nil
	}
	return &reach
}

// Beyond returns the text that a page's names follow, if the page before ended with
// a name. If that is a subfolder's, the page skips all that is beneath it.
func Beyond(name string) string {
	if strings.HasSuffix(name, "/") {
		return name + "\xff" // UTF-8 has no such byte
	}
	return name
}
