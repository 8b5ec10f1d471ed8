package httpapi

import "time"

// HoldUp enters a request that has come, as if its goroutine had lost its core. Call the result once it has been read.
func (s *Server) HoldUp() (read func()) {
	unread := s.Config().Gateway.Arrivals().AddUnread(1, time.Now())
	return unread.Read
}
