// Package grep says what a search finds in one shard: whether it selects the name, and which lines it shows.
//
// It is pure: an answer depends on nothing but the query, the name and the content. A session keeps only the
// digests of what it was shown, so a query must be checked in the meaning that it had then: see AsVersion7.
package grep

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/pure"
)

// Limits on a query, which each search puts in the log, and on its answer.
const (
	MaxPatternBytes = 1024
	MaxContext      = 10
	// A page has so many shards by default and at most: with their lines, or only their names.
	defaultShards, maxShards = 50, 200
	defaultNames, maxNames   = 200, 500
)

// A Query is a search beneath some prefix, in the words of a request.
type Query struct {
	// A line matches if it has Text, or a match of Regex. With neither, only names are searched.
	Text  string `json:"text,omitzero"`
	Regex string `json:"regex,omitzero"`
	Glob  string `json:"glob,omitzero"`
	// IgnoreCase holds for all three.
	IgnoreCase bool `json:"ignore_case,omitzero"`
	NamesOnly  bool `json:"names_only,omitzero"`
	// Context is how many lines are shown on either side of one that matches.
	Context int    `json:"context,omitzero"`
	Limit   int    `json:"limit,omitzero"`
	Cursor  string `json:"cursor,omitzero"`
}

// ReadsContent reports whether the answer depends on more than names.
func (q *Query) ReadsContent() bool { return q.Text != "" || q.Regex != "" }

// ShowsLines reports whether the answer has text of the shards.
func (q *Query) ShowsLines() bool { return q.ReadsContent() && !q.NamesOnly }

func (q *Query) limits() (usual, most int) {
	if q.ShowsLines() {
		return defaultShards, maxShards
	}
	return defaultNames, maxNames
}

// PageShards returns the most shards that the answer has.
func (q *Query) PageShards() int {
	usual, most := q.limits()
	return min(cmp.Or(q.Limit, usual), most)
}

// Question returns what a session records of the query. Queries that differ only in what has no effect have the same.
func (q *Query) Question() readgate.Question {
	values := url.Values{}
	set := func(name, value string, matters bool) {
		if matters {
			values.Set(name, value)
		}
	}
	usual, _ := q.limits()
	set("text", q.Text, q.Text != "")
	set("regex", q.Regex, q.Regex != "")
	set("glob", q.Glob, q.Glob != "")
	set("ignore_case", "true", q.IgnoreCase)
	set("names_only", "true", q.NamesOnly && q.ReadsContent())
	set("context", strconv.Itoa(q.Context), q.Context > 0 && q.ShowsLines())
	set("limit", strconv.Itoa(q.PageShards()), q.PageShards() != usual)
	set("cursor", q.Cursor, q.Cursor != "")
	return readgate.Search.Of(values.Encode())
}

// QueryOf undoes Query.Question.
func QueryOf(question readgate.Question) Query {
	_, text := question.Split()
	values, _ := url.ParseQuery(text) // Question has made it
	number := func(name string) int {
		n, _ := strconv.Atoi(values.Get(name)) // one that is left out is 0
		return n
	}
	return Query{
		Text: values.Get("text"), Regex: values.Get("regex"), Glob: values.Get("glob"), Cursor: values.Get("cursor"),
		IgnoreCase: values.Has("ignore_case"), NamesOnly: values.Has("names_only"), Context: number("context"), Limit: number("limit"),
	}
}

// CursorAfter returns the cursor of the page that follows a shard.
func CursorAfter(shard string) string { return base64.RawURLEncoding.EncodeToString([]byte(shard)) }

// A Search is a query that is ready for use. It is safe for concurrent use.
type Search struct {
	Query
	Subject readgate.Subject
	// Folder is the narrowest one that has all the shards which it selects. Their names follow After.
	Folder, After string

	glob    *glob                    // or nil
	pattern func() (*pattern, error) // nil unless it reads content
}

// Compile makes the search's patterns now, or returns an error that tells a model how to mend them. See Cost.
func (s *Search) Compile() (err error) {
	defer pure.Recover(&err)
	if s.glob != nil {
		_, err = s.glob.regexp()
	}
	if err == nil && s.pattern != nil {
		_, err = s.pattern()
	}
	return err
}

// Prepare returns the search, or an error that tells a model how to mend the query. It is quick, since it compiles nothing.
func Prepare(prefix string, q Query) (s *Search, _ error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	after, err := base64.RawURLEncoding.DecodeString(q.Cursor)
	if err != nil || q.Cursor != "" && (!readgate.ValidShard(string(after)) || !strings.HasPrefix(string(after), prefix)) {
		return nil, fmt.Errorf(`the cursor is not from a search of %q, so send the last page's "next" with the same prefix, or no cursor`, prefix)
	}
	s = &Search{Query: q, Subject: readgate.Subject{Name: prefix, Listing: true, Question: q.Question()}, Folder: prefix, After: string(after)}
	if q.Glob != "" {
		s.glob = globOf(prefix, q.Glob, q.IgnoreCase, false)
		s.Folder = s.glob.folder
	}
	if q.ReadsContent() {
		s.pattern = sync.OnceValues(func() (*pattern, error) { return compilePattern(&q) })
	}
	return s, nil
}

// Of returns the search that a session has recorded. Each commit calls it for all of them, and mostly needs only their folders, so it compiles nothing.
func Of(subject readgate.Subject) (*Search, error) {
	return Prepare(subject.Name, QueryOf(subject.Question))
}

// AsVersion7 returns the search with the meaning that its glob has in version 7.
func (s *Search) AsVersion7() *Search {
	if s.glob == nil {
		return s
	}
	old := *s
	old.glob = globOf(s.Subject.Name, s.Glob, s.IgnoreCase, true)
	old.Folder = old.glob.folder
	return &old
}

// NeedsVersion8 reports whether version 7 might select other shards.
func (s *Search) NeedsVersion8() bool { return s.glob != nil && !s.glob.version7 }

// wideRange matches what may be the end of a range beyond ASCII. To ignore case, package regexp goes through each character of one, for up to 8 ms.
var wideRange = regexp.MustCompile(`-(\\x\{|[^\x00-\x7f])`)

const maxWideRanges = 16

func (q *Query) check() error {
	for _, text := range []string{q.Text, q.Regex, q.Glob} {
		if len(text) > MaxPatternBytes || !utf8.ValidString(text) {
			return fmt.Errorf(`give "text", "regex" and "glob" at most %d bytes of UTF-8 each`, MaxPatternBytes)
		}
	}
	switch {
	case !q.ReadsContent() && q.Glob == "":
		return errors.New(`give "text" or "regex" to search contents, or "glob" to search names`)
	case q.Text != "" && q.Regex != "":
		return errors.New(`give "text" or "regex", and not both`)
	case strings.Contains(q.Text, "\n"):
		return errLineBreak
	case len(wideRange.FindAllStringIndex(q.Regex+q.Glob, -1)) > maxWideRanges:
		return fmt.Errorf(`give "regex" and "glob" at most %d ranges that go beyond ASCII, or name a class such as \pL`, maxWideRanges)
	case q.Context < 0 || q.Context > MaxContext:
		return fmt.Errorf(`give "context" a number of lines from 0 to %d`, MaxContext)
	case q.Limit < 0:
		return errors.New(`give "limit" a number from 1 up, or leave it out`)
	}
	return nil
}

// Selects reports whether the search looks at a shard.
func (s *Search) Selects(shard string) bool {
	return shard > s.After && strings.HasPrefix(shard, s.Folder) && (s.glob == nil || s.glob.matches(shard))
}
