package grep

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"

	"readgate"
)

// A glob is a pattern of names, as ripgrep takes it. It is turned into a regular expression, since matchers
// that backtrack take exponential time on a few dozen braces.
type glob struct {
	prefix string
	// folder has every name that it matches.
	folder  string
	regexp  func() (*regexp.Regexp, error)
	negated bool
	// lastPart is set if it has no slash, and so is for the last part of a name, at any depth.
	lastPart bool
	// whole is set if it repeats the prefix, and so may be meant for whole names too.
	whole bool
}

func globOf(prefix, text string, ignoreCase bool) *glob {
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
	g.regexp = sync.OnceValues(func() (*regexp.Regexp, error) { return compileGlob(text, flags+"^"+translate(rest)+"$") })
	return g
}

func compileGlob(text, expression string) (*regexp.Regexp, error) {
	if tree, err := syntax.Parse(expression, syntax.Perl); err != nil || sizeOf(tree) > maxInstructions { // misplaced brackets can let a count through
		return nil, fmt.Errorf(`%.80q is no glob, so write one like "*.md" or "specs/**/*.{md,txt}", with a backslash before a bracket or a brace that is part of a name`, text)
	}
	return compile(expression)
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

// matches takes a name beneath the prefix. A recorded glob that this build cannot compile matches all, which can only reject a commit.
func (g *glob) matches(shard string) bool {
	name := shard[len(g.prefix):]
	if g.lastPart {
		name = name[strings.LastIndexByte(name, '/')+1:]
	}
	re, err := g.regexp()
	return err != nil || g.negated != (re.MatchString(name) || g.whole && re.MatchString(shard))
}
