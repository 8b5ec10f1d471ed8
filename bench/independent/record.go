package main

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
)

// Statuses of requests that got no answer.
const (
	lost    = 0  // sent, then the connection broke or timed out
	notSent = -1 // no connection
)

const second = int64(1e6) // times are microseconds since the run began

// Op is one line of the record: a request with its answer, or something that the harness did.
type Op struct {
	Kind   string // get head diff list part search feed session reset fork commit probe | issue revoke use | config fault away backup trouble
	Epoch  int    `json:",omitempty"` // 1 after a restore
	T0, T1 int64
	Wrote  int64  `json:",omitempty"` // when the kernel had its first bytes
	Came   int64  `json:",omitempty"` // when the kernel had its answer
	Held   int64  `json:",omitempty"` // how long the client paused within it
	How    string `json:",omitempty"` // for arrival.go
	Node   int
	Sess   string `json:",omitempty"` // holder/name
	Scope  string `json:",omitempty"`
	Role   string `json:",omitempty"` // canary, audit, snapshot, hangup; empty for agents
	MCP    bool   `json:",omitempty"`
	Status int
	Code   string   `json:",omitempty"`
	Want   []string `json:",omitempty"` // for directed probes: the statuses or codes allowed
	Note   string   `json:",omitempty"`

	Shard string   `json:",omitempty"` // or a listing's prefix
	Ver   int64    `json:",omitempty"` // version or position; -1 if the answer has none
	Hash  string   `json:",omitempty"`
	CType string   `json:",omitempty"`
	After string   `json:",omitempty"` // the last name of the page before
	Names []string `json:",omitempty"`
	More  bool     `json:",omitempty"`

	Req      int64   `json:",omitempty"` // the same for every attempt of one request
	Key      string  `json:",omitempty"`
	Writes   []Write `json:",omitempty"`
	Replayed bool    `json:",omitempty"`
	Stale    []Stale `json:",omitempty"` // of a 409, or the reads in GET /v1/session

	S3      bool     `json:",omitempty"`
	Conn    string   `json:",omitempty"` // "new": a connection of its own; "close": that, with Connection: close
	Q       string   `json:",omitempty"` // a part's question, or a search's, as kind=text
	Text    string   `json:",omitempty"` // a part, or a taken line
	Hits    []Hit    `json:",omitempty"` // of a search or an S3 listing
	Since   int64    `json:",omitempty"`
	Feed    []Entry  `json:",omitempty"`
	Diffs   bool     `json:",omitempty"` // a rejection may show changes
	Changes []Change `json:",omitempty"`
	Receipt string   `json:",omitempty"`
	Echo    string   `json:",omitempty"`
	From    string   `json:",omitempty"` // the session that a fork or join copies
	Only    []string `json:",omitempty"` // what it copies, or a reset keeps

	Obs   string `json:",omitempty"` // Readgate-Observed
	Token string `json:",omitempty"` // its ID

	Down  []int   `json:",omitempty"` // fault: nodes that need not serve
	Slow  []int   `json:",omitempty"` // fault: nodes that need not answer in time
	Serve bool    `json:",omitempty"` // fault: the other nodes must serve
	Heal  int64   `json:",omitempty"` // fault: when it was lifted; T1 is when all were ready
	Conf  *Config `json:",omitempty"`
}

// Config is what the checker must know of the cluster's settings.
type Config struct {
	Prune        bool // budgets are tiny, so 410 session_pruned is expected
	Ledger       bool
	KeyRetention int64 // microseconds
}

type Write struct {
	Shard string
	Op    string // put append edit delete | add patch insert copy take line
	From  string `json:",omitempty"` // a copy's source, or a take's folder
	Key   string `json:",omitempty"` // the member of an add or a patch
	N     int    `json:",omitempty"` // an amount, or a line
	Max   int    `json:",omitempty"` // if not 0, an add is bound to 0..Max
	Text  string `json:",omitempty"`
	Gen   *Gen   `json:",omitempty"`
	Edits []Edit `json:",omitempty"`
	CType string `json:",omitempty"`
}

type Edit struct {
	Old string `json:"old"`
	New string `json:"new"`
}

type Stale struct {
	Shard   string         `json:"shard,omitempty"`
	Prefix  *string        `json:"prefix,omitempty"`
	Read    int64          `json:"read,omitempty"`
	Current int64          `json:"current,omitempty"`
	Version int64          `json:"version,omitempty"`
	By      string         `json:"by,omitempty"`
	Feed    bool           `json:"feed,omitempty"`
	Moved   bool           `json:"stale,omitempty"`
	Part    map[string]any `json:"part,omitempty"`
	Search  map[string]any `json:"search,omitempty"`
}

type Hit struct {
	Shard   string
	Version int64 `json:",omitempty"`
	Lines   []struct {
		Number int
		Text   string
	} `json:",omitempty"`
}

// Entry is a commit in the feed.
type Entry struct {
	Position int64
	Session  string
	Shards   []string
	Deleted  []string `json:",omitempty"`
}

// Change is what a rejection shows of one stale read.
type Change struct {
	Stale
	Diff, Content *string
	Absent        bool
}

// Gen describes a large body, so that the record need not hold it.
type Gen struct {
	Seed   uint64
	Size   int
	Binary bool
	Tag    string
	At     int
}

func (w Write) body() []byte {
	g := w.Gen
	if g == nil {
		return []byte(w.Text)
	}
	b := make([]byte, g.Size)
	r := rand.NewPCG(g.Seed, 1)
	var x uint64
	for i := range b {
		if i%8 == 0 {
			x = r.Uint64()
		}
		b[i], x = byte(x), x>>8
		if !g.Binary {
			b[i] = 'a' + b[i]%26
			if i%80 == 79 || i == len(b)-1 {
				b[i] = '\n'
			}
		}
	}
	copy(b[g.At:], g.Tag)
	return b
}

func hash(b []byte) string {
	h := sha256.Sum256(b)
	return hex.EncodeToString(h[:8])
}

// unsure reports whether the request may or may not have taken effect.
func (o *Op) unsure() bool { return o.Status == lost || o.Status == 503 }

// failed reports whether the request is to be tried again.
func (o *Op) failed() bool { return o.unsure() || o.Status == notSent || o.Status == 429 }

func (o *Op) outcome() bool { return o.Status == 200 || o.Status == 409 }

func (o *Op) reveals() bool {
	return (o.Kind == "get" || o.Kind == "head" || o.Kind == "diff") && (o.Status == 200 || o.Status == 304 || o.Status == 404)
}

func (o *Op) String() string {
	b, _ := json.Marshal(o)
	if len(b) > 700 {
		b = append(b[:700], "..."...)
	}
	return string(b)
}

func save(path string, ops []*Op) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	w := bufio.NewWriter(z)
	enc := json.NewEncoder(w)
	for _, o := range ops {
		if err := enc.Encode(o); err != nil {
			return err
		}
	}
	if err := w.Flush(); err != nil {
		return err
	}
	if err := z.Close(); err != nil {
		return err
	}
	return f.Close()
}

func load(path string) ([]*Op, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	var ops []*Op
	for dec := json.NewDecoder(z); ; {
		o := new(Op)
		if err := dec.Decode(o); err == io.EOF {
			return ops, nil
		} else if err != nil {
			return nil, err
		}
		ops = append(ops, o)
	}
}
