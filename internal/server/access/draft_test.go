package access

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"readgate"
)

func TestATableThatIsFullOfTokensTakesNewKeysAndRetirements(t *testing.T) {
	d, err := newDraft(nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	trust, _ := newEntry(Grant{Holder: "planners"})
	trust.Trust, trust.Keys = new(Trust), keySet{}.encode()
	large, _ := newEntry(Grant{Holder: "a", Read: []string{strings.Repeat("x", readgate.MaxShardBytes-100<<10)}})
	for err = errors.Join(d.issue(trust), d.issue(large)); err == nil; {
		small, _ := newEntry(Grant{Holder: "a"})
		err = d.issue(small)
	}
	if !errors.Is(err, errTableFull) || len(d.Entries) < 100 {
		t.Fatalf("got %v after %d tokens", err, len(d.Entries))
	}
	if err := d.setKeys(trust.ID, json.RawMessage(strconv.Quote(strings.Repeat("k", 32<<10)))); err != nil {
		t.Errorf("an issuer's new keys got %v", err)
	}
	retired := 0
	for d.retire(digestOf(fmt.Sprint(retired))) == nil {
		retired++
	}
	if content, err := d.encode(); retired < 100 || len(content) > readgate.MaxShardBytes || err != nil {
		t.Errorf("%d admin tokens were retired, and the table has %d bytes (%v)", retired, len(content), err)
	}
}
