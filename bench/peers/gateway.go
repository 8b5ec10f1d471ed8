package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"log"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"
)

const (
	maxName = 512
	maxBody = 1 << 20
)

// gateway is the HTTP front end, the same for every store.
type gateway struct {
	store      store
	cache      *docMap
	ignoreKeys bool
	lastLogged atomic.Int64 // Unix time of the last store error in the log
}

// A problem is an error answer in the form of RFC 9457.
type problem struct {
	Status int         `json:"status"`
	Code   string      `json:"code"`
	Detail string      `json:"detail"`
	Stale  []staleRead `json:"stale,omitempty"`
	Shards []string    `json:"shards,omitempty"`
}

func (p *problem) Error() string { return p.Code }

func refuse(status int, code, detail string) *problem {
	return &problem{Status: status, Code: code, Detail: detail}
}

func (g *gateway) serve(h *fasthttp.RequestCtx) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	err := g.route(ctx, h)
	if err == nil {
		return
	}
	p, ok := errors.AsType[*problem](err)
	if !ok {
		if now := time.Now().Unix(); g.lastLogged.Swap(now) != now {
			log.Print(err)
		}
		p = refuse(503, "unavailable", "Send the same request again, with the same key.")
		h.Response.Header.Set("Retry-After", "1")
	}
	body, _ := json.Marshal(p) // strings and integers always encode
	h.SetStatusCode(p.Status)
	h.SetContentType("application/problem+json")
	h.SetBody(body)
}

func (g *gateway) route(ctx context.Context, h *fasthttp.RequestCtx) error {
	path := string(h.URI().PathOriginal())
	switch path {
	case "/healthz":
		return nil
	case "/readyz":
		return g.store.forget(ctx, "") // a write that no agent can see: no session is named ""
	}

	session := string(h.Request.Header.Peek("Agent-Session"))
	if rest, ok := strings.CutPrefix(path, "/s/"); ok {
		escaped, _, _ := strings.Cut(rest, "/")
		named, err := url.PathUnescape(escaped)
		if err != nil || session != "" && session != named {
			return refuse(400, "bad_session", "Give one well-formed session name.")
		}
		session, path = named, rest[len(escaped):]
	}
	escaped, isShard := strings.CutPrefix(path, "/v1/shards/")
	switch {
	case !isShard && path != "/v1/session":
		return refuse(404, "no_route", "Use /v1/shards/{name} or /v1/session.")
	case session == "":
		return refuse(400, "no_session", "Name your session in the Agent-Session header.")
	case !validText(session):
		return refuse(400, "bad_session", "Give one well-formed session name.")
	case !isShard && h.IsDelete():
		h.SetStatusCode(204)
		return g.store.forget(ctx, session)
	case !isShard:
		return refuse(405, "bad_method", "Use DELETE.")
	}

	shard, err := url.PathUnescape(escaped)
	switch {
	case err != nil || !validShard(shard):
		return refuse(400, "bad_name", "Use 1 to 512 bytes of UTF-8 with no empty, . or .. part.")
	case h.IsGet() || h.IsHead():
		return g.get(ctx, h, session, shard)
	case h.IsPut() || h.IsPost():
		return g.put(ctx, h, session, shard)
	}
	return refuse(405, "bad_method", "Use GET, PUT or POST.")
}

func (g *gateway) get(ctx context.Context, h *fasthttp.RequestCtx, session, shard string) error {
	cached := g.cache.get(shard)
	d, err := g.store.read(ctx, read{session, shard, cached.version})
	if err != nil {
		return err
	}
	if d.version == cached.version {
		d = cached
	} else {
		g.cache.put(shard, d)
	}
	version := strconv.FormatInt(d.version, 10)
	h.Response.Header.Set("Shard-Version", version)
	h.Response.Header.Set("Cache-Control", "no-store")
	if d.version == 0 {
		return refuse(404, "not_found", "This shard does not exist; you may create it.")
	}
	contentType, content, _ := bytes.Cut(d.blob, []byte{'\n'})
	h.Response.Header.Set("ETag", `"`+version+`"`)
	h.SetContentTypeBytes(contentType)
	h.Response.SetBodyRaw(content)
	return nil
}

func (g *gateway) put(ctx context.Context, h *fasthttp.RequestCtx, session, shard string) error {
	c := commit{
		session: session,
		shard:   shard,
		blob:    bytes.Join([][]byte{h.Request.Header.ContentType(), h.PostBody()}, []byte{'\n'}),
		key:     strings.Trim(string(h.Request.Header.Peek("Idempotency-Key")), `"`),
	}
	if c.key != "" && !g.ignoreKeys {
		if !validText(c.key) {
			return refuse(400, "bad_key", "Use an Idempotency-Key of at most 512 bytes of UTF-8.")
		}
		sum := sha256.New()
		sum.Write([]byte(shard + "\x00"))
		sum.Write(c.blob)
		c.digest = base64.RawURLEncoding.EncodeToString(sum.Sum(nil)[:16])
	}
	o, err := g.store.commit(ctx, c)
	if err != nil {
		return err
	}
	if o.Replayed {
		if o.Digest != c.digest {
			return refuse(422, "key_reused", "Use a new Idempotency-Key for a different request.")
		}
		h.Response.Header.Set("Idempotent-Replayed", "true")
	}
	switch {
	case len(o.Stale) > 0:
		return &problem{Status: 409, Code: "stale_read", Stale: o.Stale,
			Detail: "Read the stale shards again, redo your plan and commit with a new key."}
	case o.Unread:
		return &problem{Status: 409, Code: "unread_target", Shards: []string{shard},
			Detail: "Read this shard before you write it."}
	}
	g.cache.put(shard, doc{o.Position, c.blob})
	position := strconv.FormatInt(o.Position, 10)
	h.Response.Header.Set("Shard-Version", position)
	h.SetContentType("application/json")
	h.SetBodyString(`{"position":` + position + `}`)
	return nil
}

// validText refuses NUL too: keys use it as a separator, and PostgreSQL text cannot hold it.
func validText(s string) bool {
	return len(s) <= maxName && utf8.ValidString(s) && strings.IndexByte(s, 0) < 0
}

func validShard(name string) bool {
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." || part == ".." {
			return false
		}
	}
	return validText(name)
}
