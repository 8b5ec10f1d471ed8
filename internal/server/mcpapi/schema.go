package mcpapi

import (
	"cmp"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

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

type property struct {
	name string
	schema
}

// properties keep their order. A model writes its arguments in that order, and a prompt cache needs the same from every node.
type properties []property

func (ps properties) MarshalJSONTo(enc *jsontext.Encoder) error {
	err := enc.WriteToken(jsontext.BeginObject)
	for _, p := range ps {
		err = cmp.Or(err, enc.WriteToken(jsontext.String(p.name)), json.MarshalEncode(enc, p.schema))
	}
	return cmp.Or(err, enc.WriteToken(jsontext.EndObject))
}

func objectOf(p properties, required ...string) *schema {
	return &schema{Type: "object", Properties: p, Required: required}
}

func text(name, description string) property {
	return property{name, schema{Type: "string", Description: description}}
}

func flag(name, description string) property {
	return property{name, schema{Type: "boolean", Description: description}}
}

func integer(name, description string) property {
	return property{name, schema{Type: "integer", Description: description}}
}

func array(name, description string, items *schema) property {
	return property{name, schema{Type: "array", Description: description, Items: items}}
}

// A word is a string that may come as a number, or as null if it is not set.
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
