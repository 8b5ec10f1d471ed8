package main

import (
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// edges probes the limits that random agents never reach. The checker's model judges these requests like any others.
func (r *Run) edges() {
	r.work.Go(r.manyReads)
	r.work.Go(r.brokenFetches)
	r.work.Go(r.wide)
}

func (s *Session) expect(ws []Write, want ...string) *Op {
	q := s.request(s.run.tag(), ws)
	q.op.Want = want
	return s.settle(q, nil)
}

// manyReads makes a session of nearly, and one of more than, 10,000 distinct reads. The first read of each goes stale.
func (r *Run) manyReads() {
	for _, n := range []int{9900, 10100} {
		s, shard := r.session(""), "edge/"+r.tag()
		s.ballast = 0
		s.get(shard)
		var wg sync.WaitGroup
		for k := range 20 {
			twin := r.session("")
			twin.identity = s.identity
			wg.Go(func() {
				for i := k; i < n && !r.gaveUp.Load(); i += 20 {
					twin.head(fmt.Sprint("cold/", i))
				}
			})
		}
		wg.Wait()
		r.session("").expect([]Write{put(shard, "x\n")}, "200")
		ws := []Write{put("edge/"+r.tag(), "x\n")}
		if n < 10000 {
			s.expect(ws, "stale_read")
			s.get(shard)
			s.expect(ws, "200")
			continue
		}
		s.expect(ws, "session_pruned")
		s.get(shard)
		s.expect(ws, "session_pruned")
		s.reset()
		s.expect(ws, "200")
	}
}

// brokenFetches hangs up after the first bytes of a 4 MiB shard. That must neither replace a stale read nor allow a write.
func (r *Run) brokenFetches() {
	for ; !r.stopping.Load(); nap(8000, 12000) {
		shard := "edge/" + r.tag()
		body := []Write{{Shard: shard, Op: "put", Gen: &Gen{Seed: 1, Size: 4 << 20}}}
		stale, fresh := r.session(""), r.session("")
		stale.get(shard)
		if r.session("").expect(body, "200").Status != 200 {
			continue
		}
		ws := []Write{put(shard, "x\n")}
		stale.expect(ws, "stale_read")
		for _, s := range []*Session{stale, fresh} {
			n := s.node()
			c, err := net.DialTimeout("tcp", n.ip+agentPort, patience)
			if err != nil {
				continue
			}
			_ = c.(*net.TCPConn).SetReadBuffer(8192)
			if useTLS {
				if c, err = secure(c, stamp(c)); err != nil {
					continue
				}
			}
			_ = c.SetDeadline(time.Now().Add(patience))
			fmt.Fprintf(c, "GET /t/%s/s/%s/v1/shards/%s HTTP/1.1\r\nHost: %s\r\n\r\n", s.token, s.name, shard, n.ip)
			_, _ = io.ReadFull(c, make([]byte, 2000))
			if nap(0, 100); chance(50) { // the commit comes either while the answer is stalled or after it broke
				c.Close()
			}
			if s == stale {
				s.expect(ws, "stale_read")
			} else {
				s.expect(ws, "unread_target")
			}
			c.Close()
		}
		gone := r.session("")
		gone.get(shard)
		gone.commit(Write{Shard: shard, Op: "delete"})
	}
}

// wide commits 200 writes at once, some of them large, while another session races for one of the shards.
func (r *Run) wide() {
	for ; !r.stopping.Load(); nap(1000, 3000) {
		folder := "receipt/wide/" + r.tag() + "/"
		var ws []Write
		for i := range 200 {
			w := put(folder+fmt.Sprint(i), "%d\n", i)
			if i%20 == 0 {
				w.Gen = &Gen{Seed: uint64(i), Size: 10000, Tag: folder}
			}
			ws = append(ws, w)
		}
		var wg sync.WaitGroup
		wg.Go(func() { r.session("").commit(ws...) })
		wg.Go(func() { nap(0, 20); r.session("").commit(put(pick(ws).Shard, "mine\n")) })
		for s, i := r.session(""), 0; i < 5; i++ {
			s.list(folder, 1000)
		}
		wg.Wait()
	}
}
