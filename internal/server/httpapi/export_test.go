package httpapi

// Stalled does what the server's poller does when it finds that the node has stalled.
func (s *Server) Stalled(flush func()) { s.stalled(flush) }
