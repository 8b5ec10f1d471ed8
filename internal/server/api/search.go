package api

import (
	"context"
	"net/url"
	"strings"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway"
)

// Search returns a page of the shards beneath a prefix that match, and records that for the session.
// The token must cover the whole prefix, as for List.
func (c *Caller) Search(ctx context.Context, prefix string, query grep.Query) (gateway.Matches, *Problem) {
	if p := c.mayList(prefix); p != nil {
		return gateway.Matches{}, p
	}
	search, err := grep.Prepare(prefix, query)
	if err != nil {
		return gateway.Matches{}, Problemf(BadRequest, "Nothing was searched: %v.", err)
	}
	matches, receipts, err := c.Gateway.Search(ctx, gateway.SearchRequest{Session: c.Session, Named: c.Named, Proxied: c.Proxied, Search: search, Call: c.Call, Senders: c.Source.Senders(), Arrived: c.Arrived})
	var p *Problem
	for _, receipt := range receipts {
		if p != nil {
			c.Gateway.Settle(receipt, false)
		} else if p = c.took(ctx, receipt, nil); p != nil {
			c.Withhold()
		}
	}
	if p == nil && err != nil {
		p = ProblemOf(err)
	}
	return matches, p
}

const staleSearchDetail = `Nothing was written, because %s changed after you read it: repeat each "search" under "stale" with exactly its "prefix" and arguments, ` +
	`read again all else that is named there (a search does not do that for you), revise your plan, then send a new commit with a new idempotency key, if you use one.`

func (c *Caller) searchLink(of readgate.Subject) string {
	_, query := of.Question.Split()
	query = strings.ReplaceAll("prefix="+url.QueryEscape(of.Name)+"&"+query, "+", "%20") // which has only one meaning
	return c.LinkPrefix + "/v1/search?" + query + c.LinkQuery
}
