// Command trial serves 15 KB shards from memory through one of several HTTP
// fronts, to compare their cost. run.sh drives it.
package main

import (
	"context"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/valyala/fasthttp"

	"readgate"
	"readgate/internal/api"
	"readgate/internal/gateway"
	"readgate/internal/httpapi"
)

type memory struct {
	api.Gateway
	bodies [][]byte
}

func (m *memory) Read(_ context.Context, r gateway.ReadRequest) (readgate.Document, gateway.Receipt, error) {
	return readgate.Document{Version: 123456, Exists: true, Content: m.bodies[xxhash.Sum64String(r.Shard)%uint64(len(m.bodies))]}, gateway.Receipt{}, nil
}

func (m *memory) Settle(gateway.Receipt, bool) {}

func (m *memory) Commit(context.Context, gateway.CommitRequest) (readgate.Outcome, error) {
	return readgate.Outcome{Verdict: readgate.Accepted, Position: 123457}, nil
}

func main() {
	front := flag.String("front", "own", "own, fasthttp, fasthttp-lean or nethttp")
	addr := flag.String("addr", "127.0.0.1:7000", "where to listen")
	shards := flag.Int("shards", 10000, "how many bodies to hold")
	flag.Parse()
	m := new(memory)
	for range *shards {
		m.bodies = append(m.bodies, []byte(strings.Repeat("x", 15000)))
	}
	ln, err := net.Listen("tcp", *addr)
	if err != nil {
		log.Fatal(err)
	}
	if name, algorithm, ok := strings.Cut(*front, "+"); ok { // as in own+cubic
		*front = name
		raw, _ := ln.(*net.TCPListener).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			const tcpCongestion = 13 // on Linux
			err = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, tcpCongestion, algorithm)
		})
		if err != nil {
			log.Fatal(err)
		}
	}
	// The libraries' handlers do the least that the job needs: no tokens, no
	// checks of names or origins, no look for a hang-up.
	serve := func(get bool, session, path string, set func(k, v string)) []byte {
		ctx, cancel := context.WithTimeout(context.Background(), httpapi.DefaultTimeout)
		defer cancel()
		set("Cache-Control", "no-store, no-transform")
		set("X-Content-Type-Options", "nosniff")
		set("Content-Security-Policy", "sandbox")
		set("Content-Type", "text/plain; charset=utf-8")
		doc, _, _ := m.Read(ctx, gateway.ReadRequest{Session: session, Shard: path})
		version := strconv.FormatUint(uint64(doc.Version), 10)
		set("Shard-Version", version)
		set("ETag", `"`+version+`"`)
		if !get {
			return []byte(`{"position":` + version + "}\n")
		}
		return doc.Content
	}
	switch *front {
	case "own":
		err = httpapi.New(httpapi.Config{Gateway: m}).Serve(ln)
	case "nethttp":
		err = (&http.Server{ReadTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Hour,
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				body := serve(r.Method == http.MethodGet, r.Header.Get("Agent-Session"), r.URL.Path, w.Header().Set)
				w.Header().Set("Content-Length", strconv.Itoa(len(body)))
				_, _ = w.Write(body)
			})}).Serve(ln)
	default:
		err = (&fasthttp.Server{ReadTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Hour,
			ReadBufferSize: httpapi.MaxHeaderBytes, ReduceMemoryUsage: *front == "fasthttp-lean",
			Handler: func(c *fasthttp.RequestCtx) {
				c.Response.SetBodyRaw(serve(c.IsGet(), string(c.Request.Header.Peek("Agent-Session")), string(c.Path()), c.Response.Header.Set))
			}}).Serve(ln)
	}
	log.Fatal(err)
}
