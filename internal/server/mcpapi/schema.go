package mcpapi

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"readgate"
	"readgate/internal/server/api"
)

// A schema is the part of JSON Schema that every model's API takes. In particular a value
// has one type: some refuse a whole request for a list of types, or for a choice of schemas.
type schema struct {
	Type        string     `json:"type"`
	Description string     `json:"description,omitzero"`
	Properties  properties `json:"properties,omitzero"`
	Required    []string   `json:"required,omitzero"`
	Items       *schema    `json:"items,omitzero"`
}

type properties map[string]schema

func objectOf(p properties, required ...string) *schema {
	return &schema{Type: "object", Properties: p, Required: required}
}

func text(description string) schema { return schema{Type: "string", Description: description} }

func flag(description string) schema { return schema{Type: "boolean", Description: description} }

// The arguments below are decoded more freely than their schemas say, because models and
// clients send an unset option as null, a number as a string, and a string as a number.

// A word is a string that may come as a number.
type word string

func (w *word) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	token, err := dec.ReadToken()
	switch kind := token.Kind(); {
	case err != nil, kind == 'n':
		return err
	case kind == '"', kind == '0':
		*w = word(token.String())
		return nil
	}
	return api.Problemf(api.BadRequest, "The value at %.200q must be a string.", dec.StackPointer())
}

// A version is a position that may come as a string, or with a fraction of zero.
type version readgate.Position

func (v *version) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	token, err := dec.ReadToken()
	if err != nil {
		return err
	}
	digits := token.String()
	if digits == "null" || digits == "" {
		return nil
	}
	n, err := strconv.ParseFloat(digits, 64) // positions are below 2^53, so this is exact
	if err != nil || n < 0 || n >= 1<<53 || n != float64(uint64(n)) {
		return api.Problemf(api.BadRequest, "The value at %.200q must be a version that you have read, such as 17: fix it or leave it out.", dec.StackPointer())
	}
	*v = version(n)
	return nil
}
