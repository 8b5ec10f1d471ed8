package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// clientOf returns a client of a node that is played by a function, and then freezes.
func clientOf(t *testing.T, node func(net.Conn)) *Client {
	usual := http.DefaultTransport
	defer func() { http.DefaultTransport = usual }()
	http.DefaultTransport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { _ = theirs.Close() })
		go node(theirs)
		return ours, nil
	}}
	client, err := New("http://node", "", "")
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestASlowAnswerIsReadUntilItsNodeFreezes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := clientOf(t, func(c net.Conn) {
			_, _ = http.ReadRequest(bufio.NewReader(c))
			fmt.Fprint(c, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n")
			for range 10 {
				time.Sleep(time.Minute)
				fmt.Fprint(c, "x")
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		answer, err := client.Open(ctx, http.MethodGet, "/backup", nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		if got, err := io.ReadAll(answer.Body); len(got) != 10 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestAnUploadToAFrozenNodeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		answer, err := clientOf(t, func(net.Conn) {}).Open(ctx, http.MethodPost, "/restore", nil, bytes.NewReader(make([]byte, 1<<20)))
		if err == nil {
			defer answer.Body.Close()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
