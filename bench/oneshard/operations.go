package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// An operation is what the sessions do to the shard, again and again.
type operation struct {
	method string // POST, if it is empty
	// content returns the shard as it is at the start.
	content func() string
	// request returns the path and the body of one operation.
	request func(shard, key string, writer int) (path, body string)
	// holds reports whether the final content shows exactly the operations that were accepted.
	holds func(final string, keys []string) bool
}

var operations = map[string]operation{
	"append": {
		content: func() string { return fill("an earlier line of the log, which has the number %d\n") },
		request: func(shard, key string, writer int) (string, string) {
			return commit(shard, key, writer, fmt.Sprintf(`"append": "+%-*s\n"`, *line-2, key))
		},
		holds: func(final string, keys []string) bool { return marks(final, "+", keys) },
	},
	"add": {
		content: counters,
		request: func(shard, key string, writer int) (string, string) {
			return commit(shard, key, writer, fmt.Sprintf(`"add": {"pointer": "/n%d", "amount": 1}`, writer%*numbers))
		},
		holds: func(final string, keys []string) bool {
			var members map[string]any
			sum := 0.0
			err := json.Unmarshal([]byte(final), &members)
			for _, value := range members {
				number, _ := value.(float64)
				sum += number
			}
			return err == nil && int(sum) == len(keys)
		},
	},
	"take": {
		content: func() string { return fill("task %d is open\n") },
		request: func(shard, key string, _ int) (string, string) {
			return "/v1/takes", fmt.Sprintf(`{"shard": %q, "old": "open", "new": "with +%s"}`, shard, key)
		},
		holds: func(final string, keys []string) bool { return marks(final, "+", keys) },
	},
	"put": {
		method:  http.MethodPut,
		content: counters,
		request: func(shard, key string, _ int) (string, string) { return "/v1/shards/" + shard, counters() + " +" + key },
		holds: func(final string, keys []string) bool {
			return slices.Contains(keys, strings.TrimPrefix(final, counters()+" +"))
		},
	},
	"patch": {
		method:  http.MethodPatch,
		content: counters,
		request: func(shard, key string, _ int) (string, string) {
			return "/v1/shards/" + shard, fmt.Sprintf(`{"+%s": 0}`, key)
		},
		holds: func(final string, keys []string) bool { return marks(strings.ReplaceAll(final, `"`, " "), "+", keys) },
	},
	"section": {
		method: http.MethodGet,
		content: func() string {
			return fill("## Task %d\n\n" + strings.Repeat("- a step that has yet to be taken\n", 12) + "\n")
		},
		request: func(shard, _ string, writer int) (string, string) {
			return "/v1/parts/" + shard + "?section=" + url.QueryEscape(fmt.Sprint("Task ", writer%4)), ""
		},
	},
	"pointer": {
		method:  http.MethodGet,
		content: counters,
		request: func(shard, _ string, writer int) (string, string) {
			return fmt.Sprintf("/v1/parts/%s?pointer=/n%d", shard, writer%*numbers), ""
		},
	},
}

// fill numbers copies of a text until they have the shard's size.
func fill(format string) string {
	var text strings.Builder
	for n := 0; text.Len() < *size; n++ {
		fmt.Fprintf(&text, format, n)
	}
	return text.String()
}

// counters returns a JSON object that ends with the integers.
var counters = sync.OnceValue(func() string {
	text := "{" + fill(`"team %d": {"owner": "someone", "tags": ["plan", "draft"], "budget": 1200},`+"\n")
	for n := range *numbers {
		text += fmt.Sprintf(`"n%d": 0, `, n)
	}
	return text + `"end": null}`
})

func commit(shard, key string, writer int, change string) (path, body string) {
	if *note {
		change += fmt.Sprintf(`}, {"shard": "%s-%d", "content": %q`, shard, writer, key)
	}
	return "/v1/commits", fmt.Sprintf(`{"writes": [{"shard": %q, %s}]}`, shard, change)
}

// marks reports whether the words of a text that begin with a mark are the keys.
func marks(text, mark string, keys []string) bool {
	var found []string
	for word := range strings.FieldsSeq(text) {
		if key, ok := strings.CutPrefix(word, mark); ok {
			found = append(found, key)
		}
	}
	slices.Sort(found)
	slices.Sort(keys)
	return slices.Equal(found, keys)
}
