package urltext

import (
	"regexp"
	"strings"

	"github.com/valyala/fasthttp"

	"readgate/internal/server/api"
)

var (
	// pasted matches what no form encoder leaves, and escaped what only an encoder does.
	pasted  = regexp.MustCompile(`%20|[\\|^{}]`)
	escaped = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	// repetition matches a plus that is as likely to be a regular expression's own as a space.
	repetition = regexp.MustCompile(`[.\])]\+|\+$`)
)

// Pattern is Parameter for a text to search for, or a regular expression. Those have many more spaces than plus
// signs, unlike names. So a plus is a space unless the value has been pasted, and is refused only where either is likely.
func Pattern(query, name string, isRegex bool) (string, *api.Problem) {
	var args fasthttp.Args
	args.Parse(strings.NewReplacer("%", "%25", "+", "%2B").Replace(query))
	value := string(args.Peek(name))
	decode := func(plus string) string {
		return string(fasthttp.AppendUnquotedArg(nil, []byte(strings.ReplaceAll(value, "+", plus))))
	}
	switch {
	case pasted.MatchString(value):
		return decode("%2B"), nil
	case !escaped.MatchString(value) && (strings.Contains(value, "++") || isRegex && repetition.MatchString(value)):
		return "", Ambiguous(name, []string{decode("%2B"), decode(" ")})
	}
	return decode(" "), nil
}
