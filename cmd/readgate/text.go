package main

import (
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// plain returns a name as it is, or quoted if it could upset a terminal or a table.
func plain(name string) string {
	if strings.HasPrefix(name, `"`) || strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsPrint(r) || r == '\uFFFD' }) {
		return strconv.Quote(name)
	}
	return name
}

func count(n int, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(n, noun, "")
}

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

func moment(t time.Time) string { return t.Local().Format(time.DateTime + " MST") }

// folder returns the prefix for a folder as people write one: plans, plans/ or /.
func folder(name string) string {
	if name = strings.Trim(name, "/"); name == "" {
		return ""
	}
	return name + "/"
}

// shellQuoted returns a name as one word of a command that the user may copy.
func shellQuoted(name string) string { return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'" }
