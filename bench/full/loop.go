//go:build linux && amd64

package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"math/bits"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A conn has all that is kept of a request between its two passes, in two cache lines.
type conn struct {
	generation       uint32
	hungUp, admitted bool
	tokenBytes       uint8
	session, shard   id
	arrived          int64
	unproved         uint64 // the read whose answer said Connection: close
	tls              *secure
	partial          []byte
	token            [32]byte
	hot              *hot
}

var (
	conns    = make([]conn, 1<<16) // by descriptor, so each belongs to one loop at a time
	inFlight [1 << 16]atomic.Int32 // by session, for admission
	grants   = map[[32]byte]string{sha256.Sum256([]byte("Bearer rg_abcdefghijklmnopqrstuvwxyz")): ""}
	hashKey  = make([]byte, 32)
)

type loop struct {
	*node
	inbox           chan *results // nil is a beat
	due             atomic.Bool
	done            atomic.Uint64
	given           uint64 // the core's
	_               [64]byte
	origin, on      uint8
	listener, epoll int
	events          []unix.EpollEvent
	ready           []int32
	in, ops, head   []byte
	sealed, date    []byte
	control         [64]byte
	spare           [][]byte
	unsent          map[int][]byte
	handshaken      chan int32
	now             int64
	announced       uint64
	histograms      [4][64]uint64
	gateway
}

func newLoop(n *node, i int) *loop {
	l := &loop{
		node: n, origin: uint8(*me<<4 | i), inbox: make(chan *results, 4096), epoll: must(unix.EpollCreate1(0)), events: make([]unix.EpollEvent, 4096),
		in: make([]byte, 64<<10), ops: make([]byte, frameBytes), unsent: map[int][]byte{}, handshaken: make(chan int32, 1<<16),
		listener: must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)),
	}
	for _, option := range []int{unix.SO_REUSEADDR, unix.SO_REUSEPORT, unix.SO_TIMESTAMPNS} {
		check(unix.SetsockoptInt(l.listener, unix.SOL_SOCKET, option, 1))
	}
	check(unix.SetsockoptInt(l.listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if *sockets && *me == 1 {
		check(unix.SetsockoptString(l.listener, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	} else if *sockets && *me == 2 {
		check(unix.SetsockoptInt(l.listener, unix.SOL_SOCKET, unix.SO_SNDBUF, 200<<10))
	}
	check(unix.Bind(l.listener, &unix.SockaddrInet4{Port: *port + *me, Addr: [4]byte{127, 0, 0, 1}}))
	check(unix.Listen(l.listener, 4096))
	if l.watch(l.listener); *claims {
		l.gateway.init(l.origin)
	}
	return l
}

func (l *loop) watch(fd int) {
	check(unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET | unix.EPOLLRDHUP, Fd: int32(fd)}))
}

func (l *loop) run() {
	for r := range l.inbox {
		now := time.Now()
		if now.UnixNano()/1e9 != l.now/1e9 {
			l.date = now.UTC().AppendFormat(l.date[:0], http.TimeFormat)
		}
		if l.on, l.now = features(), now.UnixNano(); r != nil && *claims {
			l.receiveFrame(r)
		} else if r != nil {
			l.answerAll(r)
		} else if l.due.Store(false); l.leader.Load() >= 0 {
			l.readAll()
		}
	}
}

func (l *loop) poll() {
	n, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events[0])), uintptr(len(l.events)), 0, 0, 0)
	for _, e := range l.events[:max(int(n), 0)] {
		if l.ready = append(l.ready, e.Fd); e.Events&(unix.EPOLLRDHUP|unix.EPOLLERR) != 0 {
			conns[e.Fd].hungUp = true
		}
	}
}

func (l *loop) readAll() {
	if done := l.done.Load(); done > l.announced {
		l.announced = done
		l.add(op{kind: sentOp, at: done}, nil, nil, nil)
	}
	for fd, rest := range l.unsent {
		delete(l.unsent, fd)
		l.send(fd, rest, nil)
	}
	l.poll()
	for len(l.handshaken) > 0 {
		fd := <-l.handshaken
		conns[fd].tls.ready, l.ready = true, append(l.ready, fd)
	}
	for i, fd := range l.ready {
		if prefetch(unsafe.Pointer(&conns[l.ready[min(i+2, len(l.ready)-1)]])); int(fd) == l.listener {
			l.accept()
		} else if owner[fd].Load() == uint32(l.origin)+1 {
			l.read(int(fd))
		}
	}
	if *claims {
		l.submitRound()
	} else {
		l.submit(l.ops)
	}
	l.ready, l.ops = l.ready[:0], l.ops[:frameBytes]
}

// owner guards against an event of a descriptor that has since been closed, and reused by another loop.
var owner [1 << 16]atomic.Uint32

func (l *loop) accept() {
	for {
		fd, _, errno := syscall.RawSyscall6(unix.SYS_ACCEPT4, uintptr(l.listener), 0, 0, unix.SOCK_NONBLOCK, 0, 0)
		if errno != 0 {
			return
		}
		owner[fd].Store(uint32(l.origin) + 1)
		if l.watch(int(fd)); *tlsFile != "" {
			conns[fd].tls = l.startHandshake(int(fd))
		}
	}
}

func (l *loop) close(fd int, inGoodOrder bool) {
	c := &conns[fd]
	if c.unproved != 0 && inGoodOrder {
		if unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err == nil && unacknowledged == 0 {
			l.add(op{kind: deliveredOp, session: c.session, shard: c.shard, at: c.unproved}, nil, nil, nil)
		}
	}
	*c = conn{generation: c.generation + 1}
	delete(l.unsent, fd)
	owner[fd].Store(0)
	syscall.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
}

func (l *loop) receive(fd int, b []byte) (int, syscall.Errno) {
	if l.on&dating == 0 {
		n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
		conns[fd].arrived = l.now
		return int(n), errno
	}
	v := unix.Iovec{Base: &b[0], Len: uint64(len(b))}
	m := unix.Msghdr{Iov: &v, Iovlen: 1, Control: &l.control[0], Controllen: uint64(len(l.control))}
	n, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&m)), 0)
	if c := &conns[fd]; c.partial == nil && m.Controllen > 0 {
		c.arrived = int64(le.Uint64(l.control[16:])*1e9 + le.Uint64(l.control[24:]))
	}
	return int(n), errno
}

func (l *loop) read(fd int) {
	c := &conns[fd]
	if c.tls != nil && !c.tls.ready {
		c.tls.wake()
		return
	}
	n, errno := l.receive(fd, l.in)
	if n == 0 || errno != 0 && errno != unix.EAGAIN {
		l.close(fd, n == 0)
		return
	}
	b, held := l.in[:max(n, 0)], c.partial != nil
	if c.tls != nil {
		var over bool
		if b, over = c.tls.open(b); over {
			l.close(fd, true)
			return
		}
	}
	if n == len(l.in) {
		defer l.read(fd)
	}
	if len(b) == 0 {
		return
	} else if held {
		b = append(c.partial, b...)
	}
	var r request
	if size := r.parse(b, l.on&strictHTTP != 0); size == 0 || size > len(b) {
		if !held {
			if len(l.spare) == 0 {
				l.spare = append(l.spare, make([]byte, 0, 64<<10))
			}
			b, l.spare = append(l.spare[len(l.spare)-1], b...), l.spare[:len(l.spare)-1]
		}
		c.partial = b
		return
	}
	if held {
		c.partial, l.spare = nil, append(l.spare, b[:0])
	}
	if c.unproved != 0 { // a later request is proof too
		l.add(op{kind: deliveredOp, session: c.session, shard: c.shard, at: c.unproved}, nil, nil, nil)
		c.unproved = 0
	}
	if r.shard == nil {
		l.answer(&result{fd: uint32(fd), generation: c.generation, status: 200})
		return
	}
	if c.session, c.shard = idOf(r.session), idOf(r.shard); l.on&strictHTTP != 0 && !c.admit(&r) {
		l.answer(&result{fd: uint32(fd), generation: c.generation, status: 400})
		return
	}
	o := op{shard: c.shard, session: c.session, at: uint64(c.arrived), fd: uint32(fd), generation: c.generation}
	if *keepOpen {
		l.noteUser(fd)
	}
	if *claims {
		l.begin(c, &o, &r)
	} else if r.get {
		l.add(o, nil, r.shard, nil)
	} else {
		l.commit(o, &r)
	}
}

func (c *conn) admit(r *request) bool {
	if r.bad || !bytes.HasPrefix(r.host, []byte("127.0.0.1:")) || !validName(r.shard) || !validName(r.session) {
		return false
	}
	if t := r.token[min(len(r.token), 7):]; (len(t) > 0 || c.tls != nil) && (c.tokenBytes == 0 || subtle.ConstantTimeCompare(t, c.token[:c.tokenBytes]) == 0) {
		if prefix, ok := grants[sha256.Sum256(r.token)]; !ok || !bytes.HasPrefix(r.shard, []byte(prefix)) {
			return false
		}
		c.tokenBytes = uint8(copy(c.token[:], t))
	}
	c.admitted = true
	return inFlight[uint16(c.session[1])].Add(1) < 1000
}

// users has each session's latest connection to this node, for -keep-open. Loops race on it, which at worst costs a close or a rejection.
var users [1 << 20]struct {
	fd, generation uint32
	sharedUntil    int64
}

func (l *loop) noteUser(fd int) {
	c := &conns[fd]
	if u := &users[c.session[1]%uint64(len(users))]; u.fd != uint32(fd) || u.generation != c.generation {
		if other := &conns[u.fd]; u.fd != 0 && other.generation == u.generation && other.session == c.session && !other.hungUp {
			u.sharedUntil = l.now + 4e9
		}
		u.fd, u.generation = uint32(fd), c.generation
	}
}

func validName(name []byte) bool {
	for _, b := range name {
		if b < ' ' || b == 0x7f || b == '%' || b == '?' || b == '\\' {
			return false
		}
	}
	return len(name) > 0 && len(name) <= 1024 && utf8.Valid(name) && !bytes.Contains(name, []byte("//")) && !bytes.Contains(name, []byte("/."))
}

func (l *loop) add(o op, c *change, name, data []byte) {
	if *claims {
		l.delivered(&o)
		return
	}
	at := len(l.ops)
	o.origin, o.features, o.nameBytes = l.origin, l.on, uint16(len(name))
	if l.ops = append(l.ops, raw(&o)...); c != nil {
		l.ops = append(l.ops, raw(c)...)
	}
	l.ops = append(append(l.ops, name...), data...)
	(*op)(unsafe.Pointer(&l.ops[at])).size = uint32(len(l.ops) - at)
}

// commit only makes the delta. The verdict is the state's.
func (l *loop) commit(o op, r *request) {
	h, rest, key := &l.shards[l.slot(o.shard)], r.body, idOf(r.key)
	c := change{key: id{key[0] ^ o.session[0], key[1] ^ o.session[1]}, checksum: xxh3.Hash(rest), digest: highwayhash.Sum64(rest, hashKey)}
	h.mu.Lock()
	c.base = h.version
	rest = c.diff(l.body(h), rest)
	h.mu.Unlock()
	o.kind = commitOp
	l.add(o, &c, r.shard, rest)
}

// diff returns the new bytes of a delta.
func (c *change) diff(base, rest []byte) []byte {
	for _, step := range [...]int{512, 32} {
		for ; min(len(base), len(rest)) >= step && bytes.Equal(base[:step], rest[:step]); c.prefix += uint32(step) {
			base, rest = base[step:], rest[step:]
		}
		for ; min(len(base), len(rest)) >= step && bytes.Equal(base[len(base)-step:], rest[len(rest)-step:]); c.suffix += uint32(step) {
			base, rest = base[:len(base)-step], rest[:len(rest)-step]
		}
	}
	c.middle = uint32(len(rest))
	return rest
}

func (l *loop) answerAll(r *results) {
	for i := range r.all {
		if i%16 == 0 && l.on&dating != 0 {
			l.poll()
		}
		prefetch(unsafe.Pointer(&conns[r.all[min(i+2, len(r.all)-1)].fd]))
		l.answer(&r.all[i])
	}
	l.done.Store(r.through)
	answered.Add(uint64(len(r.all)))
	r.all, r.text = r.all[:0], r.text[:0]
	spareResults.Put(r)
}

func (l *loop) answer(r *result) {
	c := &conns[r.fd]
	if c.generation != r.generation {
		return
	}
	h := append(append(number(l.head[:0], "HTTP/1.1 ", uint64(r.status)), ' '), http.StatusText(int(r.status))...)
	h = append(h, "\r\nCache-Control: no-store, no-transform\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: sandbox\r\nContent-Type: text/markdown"...)
	if c.admitted {
		c.admitted = false
		inFlight[uint16(c.session[1])].Add(-1)
		h = number(append(append(append(h, "\r\nDate: "...), l.date...), "\r\nETag: \""...), "", r.version)
		h = number(h, "\"\r\nRequest-Id: ", r.at)
		l.histograms[r.status/100%4][bits.Len64(uint64(max(0, time.Now().UnixNano()-c.arrived)))]++
	}
	if r.proof {
		if !*keepOpen || users[c.session[1]%uint64(len(users))].sharedUntil > l.now {
			h = append(h, "\r\nConnection: close"...)
		}
		if !c.hungUp {
			c.unproved = r.at
		}
	} else if l.on&sentByEvent != 0 && r.at != 0 {
		l.add(op{kind: deliveredOp, session: c.session, shard: c.shard, at: r.at}, nil, nil, nil)
	}
	l.head = append(number(number(h, "\r\nShard-Version: ", r.version), "\r\nContent-Length: ", uint64(len(r.body))), "\r\n\r\n"...)
	if c.tls != nil {
		l.sealed = c.tls.seal(l.sealed[:0], l.head, r.body)
		l.send(int(r.fd), l.sealed, nil)
	} else {
		l.send(int(r.fd), l.head, r.body)
	}
}

// send keeps a copy of what a slow client has no room for.
func (l *loop) send(fd int, head, body []byte) {
	parts := [2]unix.Iovec{{Base: &head[0], Len: uint64(len(head))}, {Base: unsafe.SliceData(body), Len: uint64(len(body))}}
	m := unix.Msghdr{Iov: &parts[0], Iovlen: 2}
	n, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&m)), unix.MSG_NOSIGNAL)
	if sent := max(int(n), 0); sent < len(head)+len(body) && (errno == 0 || errno == unix.EAGAIN) {
		l.unsent[fd] = append(bytes.Clone(head), body...)[sent:]
	}
}

type request struct {
	get, bad                               bool
	shard, session, key, host, token, body []byte
}

var tokenByte = func() (lower [256]byte) {
	for _, b := range []byte("!#$%&'*+-.^_`|~0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		lower[b] = bytes.ToLower([]byte{b})[0]
	}
	return
}()

// parse returns the length of the request, which is 0 if its head is incomplete and over len(b) if its body is.
func (r *request) parse(b []byte, strict bool) int {
	length, lower := 0, [32]byte{}
	for at := 0; ; {
		n := bytes.IndexByte(b[at:], '\n')
		if n < 1 {
			return 0
		}
		line, first := b[at:at+n-1], at == 0
		r.bad = r.bad || b[at+n-1] != '\r'
		for i := 0; strict && i < len(line); i++ {
			r.bad = r.bad || line[i] < ' ' && line[i] != '\t' || line[i] == 0x7f
		}
		if at += n + 1; len(line) == 0 {
			if at+length <= len(b) {
				r.body = b[at : at+length]
			}
			return at + length
		}
		if first {
			if method, rest, ok := bytes.Cut(line, []byte(" /v1/shards/")); ok {
				r.shard, rest, _ = bytes.Cut(rest, []byte(" "))
				r.get = string(method) == "GET"
				r.bad = r.bad || string(rest) != "HTTP/1.1" || !r.get && string(method) != "POST" && string(method) != "PUT"
			}
			continue
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		name = lower[:copy(lower[:], name)]
		for i, c := range name {
			name[i] = tokenByte[c]
			r.bad = r.bad || name[i] == 0
		}
		switch value = bytes.Trim(value, " \t"); string(name) {
		case "agent-session":
			r.bad, r.session = r.bad || r.session != nil, value
		case "idempotency-key":
			r.key = value
		case "host":
			r.bad, r.host = r.bad || r.host != nil, value
		case "authorization":
			r.token = value
		case "content-length":
			length, _ = strconv.Atoi(string(value))
		case "content-type", "accept", "accept-encoding", "user-agent", "connection":
		default: // a product would hand the request to its general path
			r.bad = true
		}
	}
}
