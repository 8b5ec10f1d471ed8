package meaning_test

import (
	"bufio"
	"strings"
	"testing"

	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

const plainHeaders = "Agent-Session: task-17\r\nAccept: */*\r\nAccept-Encoding: gzip\r\nUser-Agent: curl\r\n" +
	"Content-Length: 4\r\nContent-Type: application/x-www-form-urlencoded\r\n"

func parse(headers string) (*http1.Header, error) {
	h := new(http1.Header)
	return h, h.Read(bufio.NewReader(strings.NewReader("PUT /a HTTP/1.1\r\nHost: a\r\n" + headers + "\r\n")))
}

func passes(r *meaning.Request, body []byte) bool {
	if r.CheckHead() != nil || r.CheckDigests(body) != nil {
		return false
	}
	_, badKey := meaning.Key(r.Header)
	_, badContent := r.CheckContent(body)
	return badKey == nil && badContent == nil
}

func TestAPlainPutAllocatesNothing(t *testing.T) {
	h, _ := parse(plainHeaders)
	body := []byte("plan")
	if n := testing.AllocsPerRun(100, func() {
		if !passes(&meaning.Request{Header: h, OneShard: true}, body) {
			t.Fatal("it was refused")
		}
	}); n > 0 {
		t.Errorf("it takes %v allocations", n)
	}
}

func BenchmarkPlainPut(b *testing.B) {
	h, _ := parse(plainHeaders)
	body := []byte("plan")
	for b.Loop() {
		passes(&meaning.Request{Header: h, OneShard: true}, body)
	}
}

// No other header or parameter can hide a copy.
func FuzzHead(f *testing.F) {
	f.Add(plainHeaders, "_method=PUT", "a=b")
	f.Add("Content-Digest: md5=:AA==:;a, b\r\nIdempotency-Key: \"a\\\"\", b\r\nIf-None-Match: *\r\n", "%", "")
	f.Fuzz(func(t *testing.T, headers, query, body string) {
		if h, err := parse(headers); err == nil {
			passes(&meaning.Request{Header: h, Query: query, OneShard: true, Mounted: true}, []byte(body))
		}
		if h, err := parse("x-AMZ-copy-source: b\r\n" + headers); err == nil && passes(&meaning.Request{Header: h, Query: query}, []byte(body)) {
			t.Error("the copy passed")
		}
	})
}
