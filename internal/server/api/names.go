package api

import (
	"slices"

	"github.com/goccy/go-json/jsontext"

	"readgate"
)

// MaxNames bounds the shards that one request reads.
const MaxNames = 64

// Names are those of shards to read, each once.
type Names []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (n *Names) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return decodeArray(dec, MaxNames, "shards", func(name *string) error {
		if len(*name) > readgate.MaxNameBytes { // an answer repeats each
			return checkShard(*name)
		} else if !slices.Contains(*n, *name) {
			*n = append(*n, *name)
		}
		return nil
	})
}
