package turns

// A folder's feed is an input that every write beneath the folder changes. The queues take it for one more
// shard, which sessions only read. So its follower earns a guard as any reader does, and at the same cost to writers.

import (
	"context"
	"slices"
	"strings"

	"readgate"
)

// landWithin is about how long a commit takes to get its position, once nothing is in its way.
const landWithin = leaseSlack / 4

// feedOf returns the name of a prefix's feed in the queues. No shard's name ends in a slash.
func feedOf(prefix string) string { return strings.TrimSuffix(prefix, "/") + "/" }

func isFeed(name string) bool { return strings.HasSuffix(name, "/") }

// feedsAbove returns the hot feeds that some writes would change.
func (c *Client) feedsAbove(writes []readgate.Write) (hot []string) {
	if list := c.hot.Load(); list == nil || !list.feeds {
		return nil
	}
	add := func(feed string) {
		if c.isHot(feed) && !slices.Contains(hot, feed) {
			hot = append(hot, feed)
		}
	}
	add(feedOf(""))
	for i := range writes {
		for at, r := range writes[i].Shard {
			if r == '/' {
				add(writes[i].Shard[:at+1])
			}
		}
	}
	return hot
}

// AwaitFeed returns when a session should get the next page of a prefix's feed.
// If a guard may just have begun, that is once the commits which were already under way have landed. A busy folder always has some.
func (c *Client) AwaitFeed(ctx context.Context, session, prefix string) Answer {
	answer := c.AwaitRead(ctx, session, feedOf(prefix), 0)
	if answer.Ticket.Place != 0 {
		c.sleep(ctx, landWithin)
	}
	return answer
}
