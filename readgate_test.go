package readgate

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
)

func TestValidNames(t *testing.T) {
	longest := strings.Repeat("é", MaxNameBytes/2)
	for name, want := range map[string]bool{
		"plan": true, "a/b/c.md": true, "..a/.b/...": true, "Ü 名/%2F?": true, longest: true,
		"": false, "/a": false, "a/": false, "a//b": false, ".": false, "a/../b": false, "\xff": false, longest + "x": false,
		SystemShard("tokens"): false,
	} {
		if ValidShard(name) != want {
			t.Errorf("ValidShard(%q) is not %v", name, want)
		}
	}
	for prefix, want := range map[string]bool{"": true, "a/": true, "a/b/": true, "a": false, "/": false, "a//": false, "../": false} {
		if ValidPrefix(prefix) != want {
			t.Errorf("ValidPrefix(%q) is not %v", prefix, want)
		}
	}
}

func TestNoNameStandsForAnother(t *testing.T) {
	long := strings.Repeat("x", MaxNameBytes-1)
	ids := []ID{
		ShardID("a"), ShardID("A"), ShardID(long + "a"), ShardID(long + "b"),
		Subject{Name: "a", Listing: true}.ID(), SessionID("a"),
		KeyID(SessionID("a"), "a"), KeyID(SessionID("a"), "bc"), KeyID(SessionID("ab"), "c"), KeyID(SessionID("b"), "a"),
	}
	for i, id := range ids {
		if first := slices.Index(ids, id); first != i {
			t.Errorf("IDs %d and %d are the same", first, i)
		}
	}
}

// IDs are on disk and decide partitions, so they may never change.
func TestIDsAreStable(t *testing.T) {
	const want = "5a2943e95fe02d1384654b536c8bc49a" // printf dplan | sha256sum
	if id := ShardID("plan"); hex.EncodeToString(id[:]) != want || id != (Subject{Name: "plan"}).ID() {
		t.Fatalf("%x", id)
	}
}

func TestSubjectsSortByNameAndThenShardFirst(t *testing.T) {
	want := []Subject{{Name: "", Listing: true}, {Name: "a", Listing: false}, {Name: "a", Listing: true}, {Name: "b", Listing: false}}
	got := []Subject{want[3], want[2], want[1], want[0]}
	if slices.SortFunc(got, Subject.Compare); !slices.Equal(got, want) {
		t.Fatal(got)
	}
}
