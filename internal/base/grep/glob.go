package grep

import (
	"fmt"
	"math/big"
	"regexp"
	"regexp/syntax"
	"slices"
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
	// version7 is set if it is taken as that version does: its classes go into the regular expression as they are, and only its very start can repeat the prefix.
	version7 bool
}

func globOf(prefix, text string, ignoreCase, version7 bool) *glob {
	g := &glob{prefix: prefix, folder: prefix, version7: version7}
	rest, negated := strings.CutPrefix(text, "!")
	g.negated, g.lastPart = negated, !strings.Contains(rest, "/")
	if strings.HasSuffix(rest, "/") {
		rest += "**"
	}
	rest = strings.TrimPrefix(strings.TrimPrefix(rest, "./"), "/")
	g.whole = prefix != "" && (strings.HasPrefix(rest, prefix) || !version7 && spellsPrefix(rest, prefix, ignoreCase))
	plain := rest[:strings.IndexAny(rest+"*", `*?[{\`)]
	if folder := prefix + plain[:strings.LastIndexByte(plain, '/')+1]; !negated && !ignoreCase && !g.whole && readgate.ValidPrefix(folder) {
		g.folder = folder
	}
	flags := "(?s)"
	if ignoreCase {
		flags = "(?is)"
	}
	g.regexp = sync.OnceValues(func() (*regexp.Regexp, error) { return compileGlob(text, flags+"^"+translate(rest, version7)+"$") })
	return g
}

// spellsPrefix reports whether some choice among a glob's braces starts with the prefix. A **/ may stand for any of its folders but the last.
func spellsPrefix(glob, prefix string, ignoreCase bool) bool {
	// These are bit sets of how many characters of the prefix may have been spelt.
	type group struct{ before, after *big.Int }
	spelt, groups, wanted := big.NewInt(1), []group(nil), []rune(prefix)
	for rest := []rune(glob); len(rest) > 0 && spelt.Sign()+len(groups) > 0; rest = rest[1:] {
		next := new(big.Int)
		switch c, top := rest[0], len(groups)-1; {
		case c == '{':
			groups, next = append(groups, group{spelt, next}), spelt
		case c == ',' && top >= 0:
			groups[top].after.Or(groups[top].after, spelt)
			next = groups[top].before
		case c == '}' && top >= 0:
			next.Or(groups[top].after, spelt)
			groups = groups[:top]
		case string(rest[:min(3, len(rest))]) == "**/" && spelt.Sign() > 0:
			next, rest = next.Set(spelt), rest[2:]
			for n := int(spelt.TrailingZeroBits()) + 1; n < len(wanted); n++ {
				if wanted[n-1] == '/' {
					next.SetBit(next, n, 1)
				}
			}
		default:
			if c == '\\' && len(rest) > 1 {
				c, rest = rest[1], rest[1:]
			}
			for n := range spelt.BitLen() {
				if spelt.Bit(n) == 1 && (c == wanted[n] || ignoreCase && strings.EqualFold(string(c), string(wanted[n]))) {
					next.SetBit(next, n+1, 1)
				}
			}
		}
		if spelt = next; spelt.Bit(len(wanted)) == 1 {
			return true
		}
	}
	return false
}

func compileGlob(text, expression string) (*regexp.Regexp, error) {
	if tree, err := syntax.Parse(expression, syntax.Perl); err != nil || sizeOf(tree) > maxInstructions { // misplaced brackets can let a count through
		return nil, fmt.Errorf(`%.80q is no glob, so write one like "*.md" or "specs/**/*.{md,txt}", with a backslash before a bracket or a brace that is part of a name`, text)
	}
	return compile(expression)
}

// globToken matches each piece of a glob.
var globToken = regexp.MustCompile(`(?s)\*\*/|\*\*|\[[!^]?\]?(?:\[:\^?\w+:\]|[^\]])*\]|\\?.`)

var version7GlobToken = regexp.MustCompile(`(?s)\*\*/|\*\*|\[[!^]?\]?[^\]]*\]|\\?.`)

// translate returns a glob's regular expression, which is malformed if the glob is.
func translate(glob string, version7 bool) string {
	braces, tokens := 0, globToken
	if version7 {
		tokens = version7GlobToken
	}
	return tokens.ReplaceAllStringFunc(glob, func(token string) string {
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
		case version7 && strings.HasPrefix(token, "[!"):
			return "[^" + token[2:]
		case version7 && token[0] == '[':
			return token
		case token[0] == '[':
			return translateClass(token)
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	})
}

// translateClass returns a class less the slash, which only ** and a slash match.
func translateClass(class string) string {
	if strings.HasPrefix(class, "[!") || strings.HasPrefix(class, "[^") {
		if class[2] == ']' || class[2] == '-' { // which stand for themselves only at the start
			return `[^/\` + class[2:]
		}
		return "[^/" + class[2:]
	}
	tree, err := syntax.Parse(class, syntax.Perl)
	if err != nil || tree.Op != syntax.OpCharClass {
		return class
	}
	for i := 0; i < len(tree.Rune); i += 2 {
		if first, last := tree.Rune[i], tree.Rune[i+1]; first <= '/' && '/' <= last {
			var around []rune
			if first < '/' {
				around = append(around, first, '/'-1)
			}
			if last > '/' {
				around = append(around, '/'+1, last)
			}
			tree.Rune = slices.Replace(tree.Rune, i, i+2, around...)
			return tree.String()
		}
	}
	return class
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
