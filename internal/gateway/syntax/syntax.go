// Package syntax says whether a text is valid JSON or YAML, and if not, where it goes wrong.
//
// A repeated key is an error in both, since readers disagree about which of its values counts. Errors are clauses for a sentence.
package syntax

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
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

// YAML checks that a text is any number of YAML documents. It expands no alias, and takes any tag.
func YAML(text []byte) error {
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
		} else if err := uniqueKeys(&document); err != nil {
			return err
		}
	}
}

// uniqueKeys finds a repeated key. The library does so only while it decodes into Go's values, where it compares every pair of keys.
func uniqueKeys(n *yaml.Node) error {
	var lines map[[2]string]int
	if n.Kind == yaml.MappingNode {
		lines = map[[2]string]int{}
	}
	for i, child := range n.Content {
		if key, isScalar := keyOf(child, lines != nil && i%2 == 0); isScalar {
			if first, repeated := lines[key]; repeated {
				return fmt.Errorf("line %d: the key %.80q is already on line %d", child.Line, key[1], first)
			}
			lines[key] = child.Line
		}
		if err := uniqueKeys(child); err != nil {
			return err
		}
	}
	return nil
}

// keyOf returns the tag and value by which a reader compares a node, if that is a key and a scalar. 1 and 01 are one key.
func keyOf(n *yaml.Node, isKey bool) (key [2]string, isScalar bool) {
	if isKey && n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	if !isKey || n.Kind != yaml.ScalarNode || n.ShortTag() == "!!merge" {
		return key, false
	}
	key = [2]string{n.ShortTag(), n.Value}
	var value any
	if key[0] != "!!str" && len(n.Value) <= maxDecodedKeyBytes && n.Decode(&value) == nil {
		if _, rounded := value.(float64); !rounded || strings.ContainsAny(n.Value, ".eE") { // an integer beyond 64 bits is decoded as a float
			key[1] = fmt.Sprint(value)
		}
	}
	return key, true
}

// maxDecodedKeyBytes bounds the work for a key that many aliases name. No number or date is longer.
const maxDecodedKeyBytes = 128
