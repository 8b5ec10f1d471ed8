// Package syntax says whether a text is valid JSON or YAML, and if not, where it goes wrong.
//
// A repeated key is an error in both, since readers disagree about which of its values counts. Errors are clauses for a sentence.
package syntax

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"go.yaml.in/yaml/v4"
)

// JSON checks that a text is one JSON value, after any byte-order mark.
func JSON(text []byte) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if jsontext.Value(text).IsValid() {
		return nil
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(text))
	_, err := d.ReadValue()
	cause, at := "text after the end of the value", len(text)-len(bytes.TrimLeft(text[d.InputOffset():], " \t\r\n"))
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		cause, at = e.Err.Error(), int(e.ByteOffset)
	} else if err != nil {
		cause = "no value"
	}
	before := text[:at]
	return fmt.Errorf("line %d, column %d: %.200s", 1+bytes.Count(before, []byte("\n")), at-bytes.LastIndexByte(before, '\n'), cause)
}

// longTagPrefix matches a directive that could take gigabytes, since the library copies its prefix into every tag that uses it.
var longTagPrefix = regexp.MustCompile(`%TAG[ \t]+![\w!-]*[ \t]+\S{257}`)

// newerDirective names YAML 1.2. The library reads that syntax, but takes only the directive for 1.1.
var newerDirective = regexp.MustCompile(`(?m)(^\x{feff}?%YAML[ \t]+)1\.2(\s)`)

// escapedPair matches a character beyond U+FFFF as JSON escapes it. YAML 1.2 takes all of JSON, but the library does not take that.
var escapedPair = regexp.MustCompile(`\\\\|\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}`)

// joinPairs spells those characters as YAML does. Outside double quotes either spelling is plain text.
func joinPairs(text []byte) []byte {
	return escapedPair.ReplaceAllFunc(text, func(escape []byte) []byte {
		if len(escape) == len(`\\`) {
			return escape
		}
		character, _ := jsontext.AppendUnquote(nil, `"`+string(escape)+`"`) // the pattern matches only valid ones
		return fmt.Appendf(nil, `\U%08x`, bytes.Runes(character)[0])
	})
}

// YAML checks that a text is any number of YAML documents. It expands no alias, and takes any tag.
func YAML(text []byte) error {
	if JSON(text) == nil { // the library has limits that JSON lacks, as on the length of a key
		return nil
	}
	if bytes.Contains(text, []byte(`\u`)) {
		text = joinPairs(text)
	}
	if at := longTagPrefix.FindIndex(text); at != nil {
		return fmt.Errorf("line %d: the prefix of a %%TAG is over 256 characters", 1+bytes.Count(text[:at[0]], []byte("\n")))
	}
	if bytes.Contains(text, []byte("%YAML")) {
		text = newerDirective.ReplaceAll(text, []byte("${1}1.1$2"))
	}
	for d := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := d.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%.300s", err.Error())
		} else if err := (identities{map[*yaml.Node]int{}, map[identity]int{}}).uniqueKeys(&document); err != nil {
			return err
		}
	}
}

// identities numbers the keys of a document and their parts, so that equal ones have one number. It visits no node twice, however many aliases name it.
type identities struct {
	ofNode  map[*yaml.Node]int
	ofValue map[identity]int
}

// An identity is what a reader compares a node by. A collection's value is made of its parts' numbers.
type identity struct {
	kind       yaml.Kind
	tag, value string
}

// uniqueKeys finds a repeated key. The library does so only while it decodes into Go's values, where it compares every pair of keys.
func (ids identities) uniqueKeys(n *yaml.Node) error {
	var lines map[int]int
	if n.Kind == yaml.MappingNode {
		lines = map[int]int{}
	}
	for i, child := range n.Content {
		if key := cmp.Or(child.Alias, child); lines != nil && i%2 == 0 && key.ShortTag() != "!!merge" {
			id := ids.of(key)
			if first, repeated := lines[id]; repeated && key.Kind == yaml.ScalarNode {
				return fmt.Errorf("line %d: the key %.80q is already on line %d", child.Line, scalarValue(key), first)
			} else if repeated {
				return fmt.Errorf("line %d: the key, which is a collection, is already on line %d", child.Line, first)
			}
			lines[id] = child.Line
		}
		if err := ids.uniqueKeys(child); err != nil {
			return err
		}
	}
	return nil
}

func (ids identities) of(n *yaml.Node) int {
	n = cmp.Or(n.Alias, n)
	if id, seen := ids.ofNode[n]; seen {
		return id
	}
	id := len(ids.ofNode) + 1
	ids.ofNode[n] = id // for a node that contains itself
	key := identity{kind: n.Kind, tag: n.ShortTag()}
	if n.Kind == yaml.ScalarNode {
		key.value = scalarValue(n)
	} else {
		var parts []string
		for i, child := range n.Content {
			if part := strconv.Itoa(ids.of(child)); n.Kind == yaml.MappingNode && i%2 == 1 {
				parts[i/2] += ":" + part
			} else {
				parts = append(parts, part)
			}
		}
		if n.Kind == yaml.MappingNode {
			slices.Sort(parts)
		}
		key.value = strings.Join(parts, ",")
	}
	id = cmp.Or(ids.ofValue[key], id)
	ids.ofNode[n], ids.ofValue[key] = id, id
	return id
}

// scalarValue has one spelling for each value, so 1 and 01 are one key.
func scalarValue(n *yaml.Node) string {
	var value any
	if n.ShortTag() != "!!str" && len(n.Value) <= maxDecodedKeyBytes && n.Decode(&value) == nil {
		if _, rounded := value.(float64); !rounded || strings.ContainsAny(n.Value, ".eE") { // an integer beyond 64 bits is decoded as a float
			return fmt.Sprint(value)
		}
	}
	return n.Value
}

// maxDecodedKeyBytes bounds the work for a key that many aliases name. No number or date is longer.
const maxDecodedKeyBytes = 128
