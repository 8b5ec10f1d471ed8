package world

import (
	"fmt"
	"net/http"

	"readgate/internal/verify/history"
)

// These two sessions claim to have content that they were never sent (rule 1).

// trustTag sends the tag from a HEAD, as a client does that has kept the tag of a broken download.
func (u *unseeing) trustTag() {
	glance, _ := u.read(history.Head, u.fetched)
	r := readRequest(history.Get, u.fetched)
	r.headers = fmt.Sprintf("If-None-Match: \"%d\"\r\n", glance.Version)
	x := u.send(r)
	x.Unseen = x.Status == http.StatusNotModified
	u.put(u.target)
}

// resumeFetch asks for the end of the shard. It keeps older bytes, so it has learnt no more than from a HEAD.
func (u *unseeing) resumeFetch() {
	r := readRequest(history.Head, u.fetched)
	r.method, r.headers = http.MethodGet, pick("Range: bytes=11-\r\n", "Range: bytes=-5\r\n")
	u.send(r)
	u.put(u.target)
}
