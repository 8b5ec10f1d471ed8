package worktree

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
)

// same takes no notice of line ends, which git may convert.
func same(a, b Text) bool {
	return a.Exists == b.Exists && bytes.Equal(withLF(a.Bytes), withLF(b.Bytes))
}

// Like reports whether two texts differ at most in their line ends.
func (t Text) Like(other Text) bool { return same(t, other) }

var crlf = []byte("\r\n")

func withLF(content []byte) []byte {
	if !bytes.Contains(content, crlf) {
		return content
	}
	return bytes.ReplaceAll(content, crlf, crlf[1:])
}

// withEndsOf gives the lines of a text the ends that they have in a base. A new line gets the end of the one before, or of the base's first.
func withEndsOf(base, text []byte) (restored []byte) {
	cut := func(line []byte) (bare, end string) {
		if bare, ok := strings.CutSuffix(string(line), "\n"); ok {
			bare = strings.TrimSuffix(bare, "\r")
			return bare, string(line[len(bare):])
		}
		return string(line), ""
	}
	ends, last := map[string][]string{}, ""
	for line := range bytes.Lines(base) {
		if bare, end := cut(line); end != "" {
			ends[bare], last = append(ends[bare], end), cmp.Or(last, end)
		}
	}
	if last == "" {
		return text
	}
	for line := range bytes.Lines(text) {
		bare, end := cut(line)
		if restored = append(restored, bare...); end == "" {
			break
		} else if own := ends[bare]; len(own) > 0 {
			last, ends[bare] = own[0], own[1:]
		}
		restored = append(restored, last...)
	}
	return restored
}

// converts reports whether git may change a file's line ends.
func (v *View) converts(ctx context.Context, name string) (bool, error) {
	setting, _, err := v.repo.askWhether(ctx, "", "config", "--type=bool-or-str", "core.autocrlf")
	if err != nil {
		return false, err
	}
	out, err := v.repo.ask(ctx, name+"\x00", "check-attr", "--stdin", "-z", "text", "eol")
	answers := fields(out, "\x00") // a name, an attribute and its value, twice
	if err != nil || len(answers) != 6 || answers[2] == "unset" {
		return false, err
	}
	return slices.Contains([]string{"true\n", "input\n"}, setting) || answers[2] != "unspecified" || answers[5] != "unspecified", nil
}
