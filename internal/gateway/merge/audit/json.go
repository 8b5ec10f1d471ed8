package audit

import (
	"bytes"
	"maps"
	"math/big"
	"reflect"
	"slices"

	"github.com/goccy/go-json"
	"github.com/goccy/go-json/jsontext"
	"github.com/zeebo/xxh3"
)

// jsonFacts has one for each item of an array. For an object it has those of its members, in the order of their names.
func jsonFacts(content []byte) (facts []uint64, isJSON bool) {
	if kind := jsontext.Value(content).Kind(); kind != '{' && kind != '[' {
		return nil, false
	}
	canonical, err := jsontext.AppendFormat(nil, content, jsontext.ReorderRawObjects(true))
	if err != nil {
		return nil, false
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(canonical))
	next := func(under uint64) uint64 {
		value, _ := decoder.ReadValue()
		return xxh3.HashSeed(value, under)
	}
	add := func(name uint64) {
		if decoder.PeekKind() != '[' {
			facts = append(facts, next(name))
			return
		}
		facts = append(facts, name)
		for _, _ = decoder.ReadToken(); decoder.PeekKind() != ']'; {
			facts = append(facts, next(name+1))
		}
		_, _ = decoder.ReadToken()
		facts = append(facts, name+2)
	}
	if decoder.PeekKind() == '[' {
		add(0)
		return facts, true
	}
	for _, _ = decoder.ReadToken(); decoder.PeekKind() != '}'; {
		add(next(0))
	}
	return facts, true
}

// decode returns nil for what is not JSON.
func decode(content []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	if decoder.UseNumber(); decoder.Decode(&value) != nil {
		return nil
	}
	return value
}

// added reports whether a result is the current value, with the PUT's difference added to each integer.
func added(base, sent, current, result any) bool {
	var objects [4]map[string]any
	for i, value := range []any{base, sent, current, result} {
		objects[i], _ = value.(map[string]any)
	}
	otherNames := func(object map[string]any) bool {
		return object == nil || !maps.EqualFunc(object, objects[0], func(_, _ any) bool { return true })
	}
	if !slices.ContainsFunc(objects[:], otherNames) { // to compare them whole at each level would take the square of their depth
		for name := range objects[0] {
			if !added(objects[0][name], objects[1][name], objects[2][name], objects[3][name]) {
				return false
			}
		}
		return true
	}
	if reflect.DeepEqual(base, sent) {
		return reflect.DeepEqual(current, result)
	}
	var integers [4]*big.Int
	for i, value := range []any{base, sent, current, result} {
		number, _ := value.(json.Number)
		integers[i], _ = new(big.Int).SetString(string(number), 10)
	}
	return !slices.Contains(integers[:], nil) && integers[0].Add(integers[0], integers[3]).Cmp(integers[1].Add(integers[1], integers[2])) == 0
}
