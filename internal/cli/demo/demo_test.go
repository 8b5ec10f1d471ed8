package demo_test

import (
	"strings"
	"testing"

	"readgate/internal/cli/demo"
)

func TestTheStaleWriteIsStoppedAndTheNextAccepted(t *testing.T) {
	var out strings.Builder
	if err := demo.Play(t.Context(), &out, demo.Options{}); err != nil {
		t.Fatal(err)
	}
	rest := out.String()
	for _, want := range []string{"409 stale_read", "finance has made it", "+launch: $20,000", "200 accepted", "GET plan    book the loft"} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing or out of order in:\n%s", want, &out)
		}
	}
}
