package mcpapi

import (
	"cmp"
	"strconv"

	"readgate/internal/base/grep"
	"readgate/internal/server/api"
)

var searchTool = tool{
	Name: "search", Annotations: reading, action: List, run: search,
	Description: "Find the lines that contain a text or match a regular expression, like grep, or find shards by name, like glob. " +
		"Your next write is rejected if the answer changes, or any shard whose lines it shows, so search narrowly. You must still read a shard before you change it.",
	InputSchema: objectOf(properties{
		text("prefix", "the folder to search, ending in a slash, such as plans/; leave it out for every shard"),
		text("text", "what a line must contain, taken literally"),
		text("regex", "in place of text: a regular expression (RE2) that a line must match"),
		text("glob", "which shards to search, such as *.md or 2027/**/*.{md,txt}; by itself it finds their names"),
		flag("ignore_case", "true to match in either letter case"),
		flag("names_only", "true to get only the names of the shards that match, so that other changes to them do not reject your writes"),
		integer("context", "how many lines to show before and after each match, up to 10"),
		integer("limit", "the most shards to show"),
		text("cursor", "the next of the page before"),
	}),
}

func search(in *invocation) (output, *api.Problem) {
	var args struct {
		Prefix     word     `json:"prefix"`
		Text       word     `json:"text"`
		Regex      word     `json:"regex"`
		Glob       word     `json:"glob"`
		IgnoreCase api.Flag `json:"ignore_case"`
		NamesOnly  api.Flag `json:"names_only"`
		Context    word     `json:"context"`
		Limit      word     `json:"limit"`
		Cursor     word     `json:"cursor"`
	}
	p := in.decode(&args)
	number := func(name string, digits word) int {
		n, err := strconv.ParseFloat(cmp.Or(string(digits), "0"), 64) // a model may send 2.0, or "2"
		if err != nil || n != float64(int(n)) {
			p = api.Problemf(api.BadRequest, "%q must be a whole number: fix it or leave it out.", name)
		}
		return int(n)
	}
	query := grep.Query{
		Text: string(args.Text), Regex: string(args.Regex), Glob: string(args.Glob), Cursor: string(args.Cursor),
		IgnoreCase: bool(args.IgnoreCase), NamesOnly: bool(args.NamesOnly), Context: number("context", args.Context), Limit: number("limit", args.Limit),
	}
	if p != nil {
		return output{}, p
	}
	in.Caller.GoAlone()
	matches, p := in.Caller.Search(in.ctx, string(args.Prefix), query)
	return output{about: matches}, p
}
