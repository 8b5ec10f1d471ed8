package grep

import (
	"fmt"
	"regexp"
	"strings"

	"readgate"
)

// A glob is a pattern of names, as ripgrep takes it. It is turned into a regular expression, since matchers
// that backtrack take exponential time on a few dozen braces.
type glob struct {
	prefix string
	// folder has every name that it matches.
	folder  string
	regexp  *regexp.Regexp
	negated bool
	// lastPart is set if it has no slash, and so is for the last part of a name, at any depth.
	lastPart bool
	// whole is set if it repeats the prefix, and so may be meant for whole names too.
	whole bool
}

func compileGlob(prefix, text string, ignoreCase bool) (*glob, error) {
	g := &glob{prefix: prefix, folder: prefix}
	rest, negated := strings.CutPrefix(text, "!")
	g.negated, g.lastPart = negated, !strings.Contains(rest, "/")
	if strings.HasSuffix(rest, "/") {
		rest += "**"
	}
	rest = strings.TrimPrefix(strings.TrimPrefix(rest, "./"), "/")
	g.whole = prefix != "" && strings.HasPrefix(rest, prefix)
	plain := rest[:strings.IndexAny(rest+"*", `*?[{\`)]
	if folder := prefix + plain[:strings.LastIndexByte(plain, '/')+1]; !negated && !ignoreCase && !g.whole && readgate.ValidPrefix(folder) {
		g.folder = folder
	}
	flags := "(?s)"
	if ignoreCase {
		flags = "(?is)"
	}
	var err error
	if g.regexp, err = regexp.Compile(flags + "^" + translate(rest) + "$"); err != nil {
		return nil, fmt.Errorf(`%.80q is no glob, so write one like "*.md" or "specs/**/*.{md,txt}", with a backslash before a bracket or a brace that is part of a name`, text)
	}
	return g, nil
}

// globToken matches each piece of a glob.
var globToken = regexp.MustCompile(`(?s)\*\*/|\*\*|\[[!^]?\]?[^\]]*\]|\\?.`)

// translate returns a glob's regular expression, which is malformed if the glob is.
func translate(glob string) string {
	braces := 0
	return globToken.ReplaceAllStringFunc(glob, func(token string) string {
		switch {
		case token == "**/":
			return "(?:.*/)?"
		case token == "**":
			return ".*"
		case token == "*":
			return "[^/]*"
		case token == "?":
			return "[^/]"
		case token == "{":
			braces++
			return "(?:"
		case token == "," && braces > 0:
			return "|"
		case token == "}" && braces > 0:
			braces--
			return ")"
		case strings.HasPrefix(token, "[!"):
			return "[^" + token[2:]
		case token[0] == '[':
			return token
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	})
}

// matches takes a name beneath the prefix.
func (g *glob) matches(shard string) bool {
	name := shard[len(g.prefix):]
	if g.lastPart {
		name = name[strings.LastIndexByte(name, '/')+1:]
	}
	return g.negated != (g.regexp.MatchString(name) || g.whole && g.regexp.MatchString(shard))
}
