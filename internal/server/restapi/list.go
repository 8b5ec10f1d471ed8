package restapi

import (
	"net/http"
	"strconv"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/urltext"
)

// limitOf returns the length of the page that the request asks for.
func limitOf(x *edge.Exchange, usual, most int) (int, *api.Problem) {
	text := x.Target.Args().Peek("limit")
	if len(text) == 0 {
		return usual, nil
	}
	n, err := strconv.Atoi(string(text))
	if err != nil || n < 1 {
		return 0, api.Problemf(api.BadRequest, "The limit must be a whole number from 1 up: fix it or leave it out.")
	}
	return min(n, most), nil
}

// List serves a listing of a folder.
func List(x *edge.Exchange) *api.Problem {
	limit, p := limitOf(x, api.DefaultPageNames, api.MaxPageNames)
	if p != nil {
		return p
	}
	query := x.Target.Args()
	prefixes, p := urltext.MeaningsOf(x.Target.Query, "prefix")
	if p != nil {
		return p
	}
	listing, p := inWhicheverExists(prefixes, func(prefix string) (api.Listing, bool, *api.Problem) {
		listing, p := x.Caller.List(x.Ctx, prefix, string(query.Peek("cursor")), limit)
		return listing, len(listing.Shards) > 0, p
	})
	if p != nil {
		x.Caller.Withhold() // the agent has seen no names
		return p
	}
	if edge.IsGlance(x.Req.Header) {
		x.Caller.Withhold()
	}
	x.Begin(http.StatusOK)
	page := x.Answer.Page()
	*page = append(listing.AppendJSON(*page), '\n')
	x.Send(edge.JSONType, *page)
	return nil
}

// inWhicheverExists reads each folder that the prefix may mean, and returns the one
// that shows shards. All are recorded, so a create is noticed in whichever was meant.
// A folder that the token or the cursor rules out was not meant.
func inWhicheverExists[Page any](prefixes []string, read func(prefix string) (_ Page, showsShards bool, _ *api.Problem)) (found Page, _ *api.Problem) {
	var foundShards bool
	var refusals []*api.Problem
	for _, prefix := range prefixes {
		page, showsShards, p := read(prefix)
		switch {
		case p != nil && p.Status != http.StatusBadRequest && p.Status != http.StatusForbidden:
			return found, p
		case p != nil:
			refusals = append(refusals, p)
		case !foundShards:
			found, foundShards = page, showsShards
		case showsShards:
			return found, urltext.Ambiguous("prefix", prefixes)
		}
	}
	if len(refusals) == len(prefixes) {
		return found, refusals[0]
	}
	return found, nil
}
