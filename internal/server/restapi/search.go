package restapi

import (
	"cmp"
	"net/http"
	"strconv"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/urltext"
)

// Search serves a search.
func Search(x *edge.Exchange) *api.Problem {
	query, p := searchQuery(&x.Target)
	if p != nil {
		return p
	}
	prefixes, p := urltext.MeaningsOf(x.Target.Query, "prefix")
	if p != nil {
		return p
	}
	matches, p := inWhicheverExists(prefixes, func(prefix string) (gateway.Matches, bool, *api.Problem) {
		matches, p := x.Caller.Search(x.Ctx, prefix, query)
		return matches, len(matches.Shards) > 0, p
	})
	if p != nil && (p.Code != readgate.TooLarge || len(prefixes) > 1) || edge.IsGlance(x.Req.Header) { // that refusal is a search's answer
		x.Caller.Withhold()
	}
	if p == nil {
		x.Begin(http.StatusOK)
		x.SendJSON(edge.JSONType, matches)
	}
	return p
}

func searchQuery(t *edge.Target) (q grep.Query, p *api.Problem) {
	args := t.Args()
	text := func(name string) string {
		if len(args.PeekMulti(name)) > 1 {
			p = api.Problemf(api.BadRequest, `The search gives %q more than once: keep one, and write alternatives as a|b in a regex, or as {a,b} in a glob.`, name)
		}
		return string(args.Peek(name))
	}
	pattern := func(name string) string {
		if text(name) == "" {
			return ""
		}
		value, doubt := urltext.Pattern(t.Query, name, name == "regex")
		p = cmp.Or(p, doubt)
		return value
	}
	flag := func(name string) bool {
		set, err := strconv.ParseBool(cmp.Or(text(name), strconv.FormatBool(args.Has(name))))
		if err != nil {
			p = api.Problemf(api.BadRequest, "%q must be true or false: fix it or leave it out.", name)
		}
		return set
	}
	number := func(name string) int {
		n, err := strconv.Atoi(cmp.Or(text(name), "0"))
		if err != nil {
			p = api.Problemf(api.BadRequest, "%q must be a whole number: fix it or leave it out.", name)
		}
		return n
	}
	q = grep.Query{
		Text: pattern("text"), Regex: pattern("regex"), Glob: pattern("glob"), Cursor: text("cursor"),
		IgnoreCase: flag("ignore_case"), NamesOnly: flag("names_only"), Context: number("context"), Limit: number("limit"),
	}
	return q, p
}
