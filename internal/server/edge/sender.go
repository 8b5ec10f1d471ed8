package edge

import (
	"readgate/internal/core/cluster"
	"readgate/internal/server/identity"
)

// NamingSoFar returns the cluster's naming, or none if that is not known yet.
func (s *Server) NamingSoFar() cluster.Naming {
	if s.cfg.Naming != nil {
		if naming, known := s.cfg.Naming(); known {
			return naming
		}
	}
	return cluster.Naming{}
}

// sender returns a request's arrival.Entry.Sender.
func (s *Server) sender(head identity.Head) uint64 { return s.identity.Sender(&head, s.NamingSoFar()) }

// senders returns the senders under which an earlier copy of a request may have been entered. There
// are two, since the node may not yet have known the cluster's naming then.
func (s *Server) senders(head identity.Head) [2]uint64 {
	return [...]uint64{s.sender(head), s.identity.Sender(&head, cluster.Naming{})}
}
