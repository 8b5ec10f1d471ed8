package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/gateway"
)

func TestARefusalNamesTheFirstWriteAtFaultThoughThatWouldRide(t *testing.T) {
	for _, padding := range []int{0, 1 << 17} { // a large shard's write is left to a convoy
		synctest.Test(t, func(t *testing.T) {
			r := newReader(t)
			r.put("first", `{"x": "`+strings.Repeat("x", padding)+`"}`)
			add := &readgate.Addition{Pointer: "/n", Amount: 1}
			_, err := r.Commit(t.Context(), gateway.CommitRequest{Session: "bob", Writes: []readgate.Write{
				{Shard: "first", Kind: readgate.Add, Add: add}, {Shard: "second", Kind: readgate.Add, Add: add},
			}})
			if codeOf(err) != readgate.EditMismatch || !strings.Contains(err.Error(), `"first"`) {
				t.Errorf("with %d bytes of padding it got %v", padding, err)
			}
		})
	}
}
