package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"readgate/internal/server/adminapi"
)

func TestACommandsAgeIncludesTheWaitForItsConnection(t *testing.T) {
	const dialing = 50 * time.Millisecond
	ages := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ages <- r.Header.Get(adminapi.CommandAgeHeader) }))
	defer server.Close()
	client, err := New(server.URL, "", "")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.http.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(dialing)
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	if err := client.ForCommand().Call(t.Context(), http.MethodPost, "/", nil, nil); err != nil {
		t.Fatal(err)
	}
	if age, _ := strconv.ParseInt(<-ages, 10, 64); age < dialing.Milliseconds() {
		t.Errorf("the command was said to be %d ms old", age)
	}
}
