// Package urltext decodes the parts of a URL. It refuses text that could stand for two different names.
package urltext

import (
	"net/url"
	"slices"
	"strings"

	"readgate/internal/server/api"
)

// Unescape decodes a path, or a part of one.
func Unescape(s string) (string, *api.Problem) {
	plain, err := url.PathUnescape(s)
	if err != nil {
		return "", api.Problemf(api.BadName, "The URL has a %% that is not followed by two hex digits: write a percent sign as %%25.")
	}
	return plain, nil
}

// A plus sign in a query has two meanings. A form encoder writes it for a space, and
// a program that pastes a name into a URL means a plus. To guess wrongly is to read,
// and record, another name than the one meant. So the value is searched for signs of
// who wrote it, and one that has none keeps both meanings.

// meanings returns what a percent-encoded value may stand for: one text, or two.
func meanings(value string) ([]string, *api.Problem) {
	literal, p := Unescape(value)
	if p != nil || !strings.Contains(value, "+") {
		return []string{literal}, p
	}
	spaced, _ := url.QueryUnescape(value) // it fails only where Unescape does
	upper := strings.ToUpper(value)
	switch {
	case strings.Contains(value, "%20"): // that is how its writer spells a space
		return []string{literal}, nil
	case strings.Contains(upper, "%2B"), strings.Contains(upper, "%2F"): // its writer escapes a plus, or all punctuation
		return []string{spaced}, nil
	case strings.HasSuffix(value, "+"), strings.Contains(value, "+/"): // as in c++/, since names do not end in spaces
		return []string{literal}, nil
	}
	return []string{literal, spaced}, nil
}

// MeaningsOf returns what the named parameter may stand for. One that is absent is empty.
func MeaningsOf(query, name string) ([]string, *api.Problem) {
	found := []string{""}
	for pair := range strings.SplitSeq(query, "&") {
		key, value, _ := strings.Cut(pair, "=")
		key, _ = url.QueryUnescape(key)
		if key != name || value == "" {
			continue
		}
		these, p := meanings(value)
		if p != nil {
			return nil, p
		}
		if found[0] != "" && !slices.Equal(found, these) {
			return nil, api.Problemf(api.BadRequest, "The query gives %s two different values: keep one.", name)
		}
		found = these
	}
	return found, nil
}

// Parameter returns the value of the named parameter, if it can have only one meaning.
func Parameter(query, name string) (string, *api.Problem) {
	values, p := MeaningsOf(query, name)
	switch {
	case p != nil:
		return "", p
	case len(values) > 1:
		return "", Ambiguous(name, values)
	}
	return values[0], nil
}

// Ambiguous refuses a parameter that has two meanings.
func Ambiguous(name string, values []string) *api.Problem {
	return api.Problemf(api.BadRequest, "The query's %.40s could be %.80q or %.80q: write a plus sign as %%2B, and a space as %%20.", name, values[0], values[1])
}

// maxParameters bounds the work of StandardQuery, which is quadratic.
const maxParameters = 32

// StandardQuery spells a query so that net/url reads it as it is read here. Left to
// itself, net/url drops a parameter that has a semicolon or a stray percent sign.
func StandardQuery(query string) (string, *api.Problem) {
	if strings.Count(query, "&") >= maxParameters {
		return "", api.Problemf(api.BadRequest, "The query has over %d parameters: send fewer.", maxParameters)
	}
	values := url.Values{}
	for pair := range strings.SplitSeq(query, "&") {
		key, _, _ := strings.Cut(pair, "=")
		name, err := url.QueryUnescape(key)
		if err != nil || name == "" {
			continue // no handler asks for it
		}
		value, p := Parameter(query, name)
		if p != nil {
			return "", p
		}
		values.Set(name, value)
	}
	return values.Encode(), nil
}
