package httpapi_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestAShallowListingOfManyLargeSubfoldersReplacesTheLast(t *testing.T) {
	const subfolders = 10
	s := serveNode(t, httpapi.Config{})
	for folder := range subfolders {
		var writes []string
		for i := range api.DefaultPageNames {
			writes = append(writes, fmt.Sprintf(`{"shard": "p/%d/%d", "content": ""}`, folder, i))
		}
		s.do("POST", fmt.Sprint("/s/filer", folder, "/v1/commits"), `{"writes": [`+strings.Join(writes, ",")+`]}`).ok()
	}
	list := func() {
		var names []string
		for next := new(""); next != nil; {
			var page api.Listing
			if err := json.Unmarshal([]byte(s.call(1, "list", `{"prefix": "p/", "shallow": true, "cursor": "`+*next+`"}`, "")), &page); err != nil {
				t.Fatal(err)
			}
			names, next = append(names, page.Shards...), page.Next
		}
		equal(t, "subfolders", len(names), subfolders)
	}
	list()
	s.do("PUT", annsShards+"p/0/new", "").ok()
	s.call(2, "write", writePlan, api.StaleRead)
	list()
	s.call(3, "write", writePlan, "")
}

// A record from format 5 is stored as that of a full listing, whichever it was.
func TestARejectionSaysThatAShallowListingWillNotDo(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const full, shallow = `{"prefix": "p/"}`, `{"prefix": "p/", "shallow": true}`
	s.do("PUT", annsShards+"p/0/old", "").ok()
	s.call(1, "list", full, "")
	s.do("PUT", annsShards+"p/0/new", "").ok()
	s.call(2, "write", writePlan, api.StaleRead)
	s.call(3, "list", shallow, "")
	if rejection := s.call(4, "write", writePlan, api.StaleRead); !strings.Contains(rejection, "not shallow") {
		t.Errorf("the rejection was %s", rejection)
	}
	s.call(5, "list", full, "")
	s.call(6, "write", writePlan, "")
}
