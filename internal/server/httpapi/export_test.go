package httpapi

import "time"

// Stalled does what the server's poller does when it finds that the node has stalled.
func (s *Server) Stalled(flush func()) { s.stalled(flush) }

// HoldUp enters a request that has come, as if its goroutine had lost its core. Call the result once it has been read.
func (s *Server) HoldUp() (read func()) {
	unread := s.arrivals.AddUnread(1, time.Now())
	return unread.Read
}
