package urltext

import (
	"regexp"
	"strings"

	"github.com/valyala/fasthttp"

	"readgate/internal/server/api"
)

var (
	// pasted matches what no form encoder leaves.
	pasted = regexp.MustCompile(`%20|[\\|^{}]`)
	// formEncoded matches the escapes of $ ( ) * + , / : ; = ? and @. An HTTP library that is given a whole URL adds none of those by itself, as it does others.
	formEncoded = regexp.MustCompile(`(?i)%(2[489abcf]|3[abdf]|40)`)
	// repetition matches a plus that is as likely to be a regular expression's own as a space.
	repetition = regexp.MustCompile(`([.\])}]|\\.?)\+|\+([|)?$]|\\[bz]|$)`)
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
	switch literal := decode("%2B"); {
	case pasted.MatchString(value):
		return literal, nil
	case !formEncoded.MatchString(value) && (strings.Contains(value, "++") || isRegex && repetition.MatchString(literal)):
		return "", Ambiguous(name, []string{literal, decode(" ")})
	}
	return decode(" "), nil
}
