package mcpapi_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"readgate/internal/server/mcpapi"
)

func TestKeysAreFoundWhereverAPostIsCut(t *testing.T) {
	long := strings.Repeat("x", 50_000)
	for post, want := range map[string][]string{
		`{"params": {"arguments": {"idempotency_key":"k"}}}`:                                                                      {"k"},
		`[{"idempotency_key" :` + "\n" + ` 7}, {"idempotency_key": "\u00e9\""}]`:                                                  {"7", `é"`},
		`[{"content": "` + long + `", "idempotency_key": "a"}, {"idempotency_key": "b", "c": "` + long:                            {"a", "b"},
		`{"idempotency_key": "` + strings.Repeat(`\u0041`, 512) + `"}`:                                                            {strings.Repeat("A", 512)},
		`{"content": "{\"idempotency_key\": \"k\"}", "shard": "idempotency_key"}`:                                                 nil,
		`[{"idempotency_key": null}, {"idempotency_key": ""}, {"idempotency_key": "cut sho`:                                       nil,
		`{"arguments" : "{\"content\": \"{\\\"idempotency_key\\\": 1}\", \"idempotency_key\": \"k\\\"\"}"}`:                       {`k"`},
		`{"arguments":"{\u0022idempotency_key\u0022:\u0022k\u0022,\u0022content\u0022:\u0022` + strings.Repeat(`\u0041`, 5000):    {"k"},
		`[{"arguments": "{}"}, {"arguments": {"shard": "arguments", "content": "\"idempotency_key\": 1", "idempotency_key": 2}}]`: {"2"},
	} {
		if got := mcpapi.Keys([]byte(post)); !slices.Equal(got, want) {
			t.Errorf("%.80s has %q, want %q", post, got, want)
		}
		broken := io.MultiReader(iotest.OneByteReader(strings.NewReader(post)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if got, err := mcpapi.ScanKeys(broken); !slices.Equal(got, want) || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("byte by byte, %.80s has %q and %v, want %q", post, got, err, want)
		}
	}
}
