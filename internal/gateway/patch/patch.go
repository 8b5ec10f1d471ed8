// Package patch applies a JSON Patch (RFC 6902) or a JSON Merge Patch (RFC 7396) to a document's text.
//
// Agents go on to edit that text by quoting it, and the log stores only its difference. So every byte that a patch
// does not touch stays as it is, and new values are laid out like their neighbours. journal/patches.md compares the libraries, none of which does that.
package patch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate/internal/gateway/syntax"
)

const (
	// MaxOperations bounds a JSON Patch.
	MaxOperations = 1000
	// maxDepth bounds the nesting of a patch and the length of its paths. Each level is another pass over that part of the text.
	maxDepth = 64
)

// ErrTooLarge is wrapped by the error of a patch that is over a limit.
var ErrTooLarge = errors.New("it is over a limit")

// ErrAmbiguous is wrapped by the error of a guessed merge patch that is likely to mean something else.
var ErrAmbiguous = errors.New("an object is taken for a merge patch")

// A Patch is either kind, checked and ready to apply.
type Patch struct {
	// Guessed is set for a merge patch whose author has not named its kind. It may not put an object in place of the document, or of a list's items.
	Guessed    bool
	merge      jsontext.Value // or nil
	operations []operation
}

type operation struct {
	Op    string            `json:"op"`
	Path  *jsontext.Pointer `json:"path"`
	From  *jsontext.Pointer `json:"from"`
	Value jsontext.Value    `json:"value"`
}

// Parse reads a merge patch, or else a JSON Patch. Its errors, like those of Apply, are clauses for a sentence.
func Parse(text []byte, isMerge bool) (*Patch, error) {
	text = bytes.Trim(text, space)
	d := jsontext.NewDecoder(bytes.NewBuffer(text))
	for ended := false; !ended; ended = d.StackDepth() == 0 {
		if _, err := d.ReadToken(); err != nil {
			return nil, fmt.Errorf("it is not JSON, or has repeated keys (%w)", cmp.Or(syntax.JSON(text), err))
		} else if d.StackDepth() > maxDepth {
			return nil, fmt.Errorf("%w of %d levels", ErrTooLarge, maxDepth)
		} else if _, length := d.StackIndex(min(1, d.StackDepth())); !isMerge && length > MaxOperations {
			return nil, fmt.Errorf("%w of %d operations", ErrTooLarge, MaxOperations)
		}
	}
	if int(d.InputOffset()) != len(text) {
		return nil, fmt.Errorf("it goes on after its JSON value, at byte %d", d.InputOffset())
	} else if isMerge {
		return &Patch{merge: text}, nil
	}
	p := new(Patch)
	if text[0] != '[' || json.Unmarshal(text, &p.operations) != nil {
		return nil, errors.New(`it is not an array of objects whose "op", "path" and "from" are strings`)
	}
	for i := range p.operations {
		if err := p.operations[i].check(); err != nil {
			return nil, fmt.Errorf("operation %d %w", i+1, err)
		}
	}
	return p, nil
}

func (o *operation) check() error {
	usable := func(p *jsontext.Pointer) bool {
		return p != nil && p.IsValid() && strings.Count(string(*p), "/") <= maxDepth
	}
	switch o.Op {
	case "move", "copy":
	case "remove":
		o.From = o.Path
	case "add", "replace", "test":
		if o.From = o.Path; o.Value == nil {
			return errors.New(`has no "value"`)
		}
	default:
		return errors.New(`needs an "op" of add, remove, replace, move, copy or test`)
	}
	if !usable(o.Path) || !usable(o.From) {
		return fmt.Errorf(`needs a "path", and to move or copy a "from", that is a JSON pointer of at most %d steps, such as "/budget/travel"`, maxDepth)
	}
	return nil
}

// ReplacesWhole reports whether the patch makes sense only on the version that its author read: it replaces
// the whole document, or may name an item by its index. Only the document could tell an index from a key of digits.
func (p *Patch) ReplacesWhole() bool {
	isWhole := func(pointer jsontext.Pointer) bool {
		return pointer == "" || slices.ContainsFunc(slices.Collect(pointer.Tokens()), func(step string) bool { return indexOf(step) >= 0 })
	}
	return p.merge != nil && p.merge.Kind() != '{' ||
		slices.ContainsFunc(p.operations, func(o operation) bool { return isWhole(*o.Path) || isWhole(*o.From) })
}

// Apply returns the patched text, and leaves the old one as it is. That must be valid JSON with no repeated key, after any byte-order mark.
func (p *Patch) Apply(ctx context.Context, text []byte) ([]byte, error) {
	start, end := valueIn(text)
	d := &document{style: styleOf(text[start:end]), root: member{value: value{text: text[start:end]}}}
	if p.Guessed {
		if err := p.checkGuess(d); err != nil {
			return nil, err
		}
		d.keepsLists = true
	}
	if p.merge != nil {
		if err := d.merge(d.top(), &value{text: p.merge}); err != nil {
			return nil, err
		}
	}
	for i, o := range p.operations {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := d.apply(&o); err != nil {
			return nil, fmt.Errorf("operation %d (%s %.200q) fails, as %w", i+1, o.Op, *o.Path, err)
		}
	}
	patched := d.root.appendTo(append(make([]byte, 0, len(text)+d.added), text[:start]...))
	if _, err := decoderOf(patched[start:]).ReadValue(); err != nil {
		return nil, errTooDeep
	}
	return append(patched, text[end:]...), nil
}

func (p *Patch) checkGuess(d *document) error {
	if d.root.kind() != '{' {
		return fmt.Errorf("%w, which would replace all of this document, since that is no object", ErrAmbiguous)
	}
	var lone operation
	if isOperation := json.Unmarshal(p.merge, &lone) == nil && lone.check() == nil; !isOperation {
		return nil
	}
	err := d.open(&d.root.value)
	if err == nil && !slices.ContainsFunc(d.root.members, func(m *member) bool { return string(m.name) == "op" }) {
		return fmt.Errorf("%w, but this one looks like one operation of a JSON Patch", ErrAmbiguous)
	}
	return err
}

// valueIn returns where the value of a JSON text starts and ends.
func valueIn(text []byte) (start, end int) {
	return len(text) - len(bytes.TrimLeft(text, "\ufeff"+space)), len(bytes.TrimRight(text, space))
}

func (d *document) apply(o *operation) error {
	at, err := d.find(*o.From, o.Op == "add")
	if err != nil {
		return err
	}
	switch o.Op {
	case "add":
		return d.set(d.makeRoom(at), o.Value)
	case "replace":
		return d.set(at, o.Value)
	case "remove":
		return d.remove(at)
	case "test":
		same, err := d.equal(&at.value, &value{text: o.Value})
		if err == nil && !same {
			return errors.New("the value there is another")
		}
		return err
	}
	if o.Op == "move" && *o.From == *o.Path {
		return nil
	}
	text, indent := at.appendTo(nil), at.indent()
	switch {
	case o.Op == "copy":
	case o.From.Contains(*o.Path):
		return errors.New("a value cannot move into itself")
	default:
		err = d.remove(at)
	}
	if err := cmp.Or(err, d.pass(len(text)+len(at.before))); err != nil {
		return err
	}
	if at, err = d.find(*o.Path, true); err != nil {
		return err
	}
	at = d.makeRoom(at)
	return cmp.Or(d.setAsItWas(at, text, indent), d.pass(len(at.before)))
}

// merge follows the pseudocode of RFC 7396.
func (d *document) merge(at place, patch *value) error {
	if patch.kind() != '{' {
		return d.set(at, patch.text)
	}
	if d.keepsLists && at.kind() == '[' && len(bytes.Trim(at.text[1:], space)) > len("]") {
		return fmt.Errorf("%w, which would replace the whole list %.80q with an object", ErrAmbiguous, at.name)
	}
	if at.kind() != '{' && d.isFresh {
		at.value = value{text: []byte("{}")}
	} else if at.kind() != '{' {
		fresh := &document{isFresh: true, cost: d.cost}
		err := fresh.merge(fresh.top(), patch)
		if d.opened, d.passed = fresh.opened, fresh.passed; err != nil {
			return err
		}
		return d.set(at, fresh.root.appendTo(nil))
	}
	if err := cmp.Or(d.open(&at.value), d.open(patch)); err != nil {
		return err
	} else if err := d.pass(len(patch.members) * len(at.before)); err != nil { // where each finds its indentation
		return err
	}
	targets := make(map[string]*member, len(patch.members))
	for _, change := range patch.members {
		targets[string(change.name)] = nil
	}
	for _, m := range at.members {
		if _, wanted := targets[string(m.name)]; wanted {
			targets[string(m.name)] = m
		}
	}
	removed := map[*member]bool{}
	for _, change := range patch.members {
		inner := at.inner(len(at.members), change.name)
		if inner.member = targets[string(change.name)]; change.kind() == 'n' {
			removed[inner.member] = true
		} else if err := d.merge(d.makeRoom(inner), &change.value); err != nil {
			return err
		}
	}
	if len(removed) > 0 {
		at.drop(func(m *member) bool { return removed[m] })
	}
	return nil
}
