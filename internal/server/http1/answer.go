package http1

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"time"

	"readgate/internal/base/prefetch"
	"readgate/internal/net/socket"
)

// An Answer builds the head of a request's answer, and writes the answer. It keeps its buffer from one request to the next.
type Answer struct {
	request *Request
	head    []byte // the status line and headers, or a chunk's size
	status  int
	chunked bool
	broken  bool
	// staysOpen is set by AskForRequest.
	staysOpen bool
}

// To makes this an empty answer to a request.
func (a *Answer) To(r *Request) { *a = Answer{request: r, head: a.head[:0]} }

// Prefetch begins to load the answer's buffer into the processor's cache.
func (a *Answer) Prefetch() { prefetch.Room(a.head) }

// Start begins the head, in place of any that has not been sent. lines are whole headers, each with its CRLF.
func (a *Answer) Start(status int, lines string, date []byte) {
	head := strconv.AppendInt(append(a.head[:0], "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	a.status, a.head = status, appendHeader(append(head, lines...), "Date", date)
}

func appendHeader[T string | []byte](head []byte, name string, value T) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

// Set adds a header. The value must have no line break.
func (a *Answer) Set(name, value string) { a.head = appendHeader(a.head, name, value) }

// SetNumber adds a header whose value is a number.
func (a *Answer) SetNumber(name string, n uint64) {
	a.head = append(strconv.AppendUint(append(append(a.head, name...), ": "...), n, 10), "\r\n"...)
}

// SetETag adds a number as a strong entity tag.
func (a *Answer) SetETag(n uint64) {
	a.head = append(strconv.AppendUint(append(a.head, `ETag: "`...), n, 10), "\"\r\n"...)
}

// SetAll adds headers, but for those that are excluded.
func (a *Answer) SetAll(headers http.Header, excluded map[string]bool) {
	head := bytes.NewBuffer(a.head)
	_ = headers.WriteSubset(head, excluded) // a buffer takes all
	a.head = head.Bytes()
}

// AskToClose comes before EndHead, for an answer that will be watched. The answer says "Connection: close", so that
// the way in which the client closes shows its Fate. The node sends nothing more that could turn that close into a
// reset. If the client keeps the connection all the same, its later requests are served. See Conn.OnEnd for the exception.
func (a *Answer) AskToClose() { a.request.conn.watch.asked = a.request.conn.onEnd == nil }

// AskForRequest is AskToClose, but does not tell the client. The Fate is then most likely shown by its next request.
func (a *Answer) AskForRequest() {
	a.staysOpen = !a.request.conn.watch.asked
	a.AskToClose()
}

// EndHead decides whether the connection ends with this answer, and tells the client.
// It returns the head, which is to be sent ahead of the body.
func (a *Answer) EndHead() []byte {
	r := a.request
	r.last = r.last || r.conn.server.draining.Load() || r.unread && !r.skippable()
	if r.last || r.conn.watch.asked && !a.staysOpen {
		a.Set("Connection", "close")
	} else if !r.IsHTTP11 {
		a.Set("Connection", "keep-alive")
	}
	a.head = append(a.head, "\r\n"...)
	return a.head
}

// BeginStream is EndHead for a body of unknown length, which is sent with Frame and EndStream.
// If the client takes no chunks, the body ends with its connection.
func (a *Answer) BeginStream() {
	if a.chunked = a.request.IsHTTP11 && !a.request.IsHead; a.chunked {
		a.Set("Transfer-Encoding", "chunked")
	} else {
		a.request.last = true
	}
	a.EndHead()
}

// Frame makes the next part of a stream of text, and returns what is to be sent ahead of it.
func (a *Answer) Frame(text *bytes.Buffer) (ahead []byte) {
	if a.chunked && text.Len() > 0 {
		a.head = append(strconv.AppendInt(a.head, int64(text.Len()), 16), "\r\n"...)
		text.WriteString("\r\n")
	}
	ahead, a.head = a.head, a.head[:0]
	return ahead
}

// EndStream returns what is to be sent after a stream's last part.
func (a *Answer) EndStream() []byte {
	if a.chunked {
		return []byte("0\r\n\r\n")
	}
	return nil
}

// MayStall reports whether a write of some size could have to wait for the client.
func (a *Answer) MayStall(bytes int) bool { return socket.MayStall(a.request.conn.socket, bytes) }

// Send writes, and shortens, parts of the answer: with one system call, if the socket has room.
// If that fails, the answer is broken.
func (a *Answer) Send(parts [][]byte) {
	if a.request.conn.send(parts) != nil {
		a.Break()
	}
}

// AwaitRoom returns once a small write would not wait for the client. If that never comes, the answer is broken.
func (a *Answer) AwaitRoom() {
	c := a.request.conn
	defer c.owner.EndWait()
	if !a.broken && c.paced != nil && c.paced.AwaitRoom() != nil {
		a.Break()
	}
}

// SentBy reports whether all that has been written had left this host by some time.
func (a *Answer) SentBy(t time.Time) bool { return socket.SentBy(a.request.conn.socket, t) }

// Broken reports whether part of the answer did not reach the client.
func (a *Answer) Broken() bool { return a.broken }

// Break notes that part of the answer will not reach the client. The connection then ends,
// and the watched answers that are ahead of it in a pipeline have the fate Reset.
func (a *Answer) Break() {
	a.broken = true
	a.request.conn.report(Reset)
}

// Finish disposes of a body that was not wanted, and reports whether another request can follow.
func (a *Answer) Finish() (keep bool) {
	r, c := a.request, a.request.conn
	switch {
	case a.broken, a.status == http.StatusRequestTimeout:
		return false
	case r.unread && r.last, r.overrun:
		c.owner.GoAlone()
		if a.status == http.StatusTooManyRequests && r.Length > maxSkippedBytes && !r.awaitsContinue {
			c.provokeReset()
		}
		c.linger()
	case r.unread:
		skipped := r.SkipBody()
		//sim:plant get-with-body-hides-pipelining skip
		r.LookBehind()
		return skipped
	}
	return !r.last
}

// FinishMute is Finish for a broken answer, if the requests behind it are to be parsed all the same.
// It ends this side's stream, so that their answers cannot pass for this one.
func (a *Answer) FinishMute() (keep bool) {
	a.request.conn.owner.GoAlone()
	a.request.conn.closeWrite()
	return !a.request.last
}

func (c *Conn) send(parts [][]byte) (err error) {
	if c.writeTimed = false; c.paced == nil { // such a socket gives no notice of a wait
		c.timeWrite()
		c.owner.GoAlone()
	}
	for _, part := range parts {
		c.sentBytes += len(part)
	}
	if c.records != nil {
		err = c.records.send(c.stream, parts)
	} else {
		err = socket.WriteAll(c.stream, parts)
	}
	c.owner.EndWait()
	c.took = time.Since(c.began)
	return err
}

// timeWrite gives the client its time for the present write.
func (c *Conn) timeWrite() {
	if c.writeTimed {
		return
	}
	limit := SendTimeout
	if c.writeTimed = true; c.unhurried {
		limit = unhurriedSendTimeout
	}
	_ = c.socket.SetWriteDeadline(time.Now().Add(limit))
}

// provokeReset spares the node the rest of an upload whose client has read its refusal and gone.
// That client's kernel would still send megabytes, and only then the end of the stream. But it
// resets the connection if anything comes after the close. A client that is still there ignores a blank line.
func (c *Conn) provokeReset() {
	time.Sleep(hangUpDelay)
	_ = c.send([][]byte{[]byte("\r\n")})
}

func (c *Conn) closeWrite() {
	if half, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // if it fails, so will every write
	}
}

// linger lets a refused client finish sending. Closing with its bytes unread
// would reset the connection, and most clients would never see the answer.
func (c *Conn) linger() {
	defer c.owner.EndWait()
	c.closeWrite()
	c.setReadDeadline(time.Now().Add(LingerTimeout))
	if came, _ := c.stream.Read(make([]byte, 1)); came > 0 { // the socket has the end of TLS too
		c.sentAfterRefusal = true
	}
	_, _ = io.Copy(io.Discard, c.socket)
}

// SentAfterRefusal reports, as a connection ends, whether more of a request came after its answer.
func (c *Conn) SentAfterRefusal() bool { return c.sentAfterRefusal }
