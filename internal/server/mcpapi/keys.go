package mcpapi

import (
	"bytes"

	"github.com/go-json-experiment/json"
)

// Keys returns the idempotency keys among the arguments of a post's calls.
func Keys(body []byte) (keys []string) {
	if !bytes.Contains(body, []byte("idempotency_key")) {
		return nil
	}
	messages, _, _ := parse(body) // a post that is malformed makes no call
	for _, m := range messages {
		var args struct {
			Key word `json:"idempotency_key"`
		}
		if json.Unmarshal(m.arguments(), &args, envelope) == nil && args.Key != "" {
			keys = append(keys, string(args.Key))
		}
	}
	return keys
}
