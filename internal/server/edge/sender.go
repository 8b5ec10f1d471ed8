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
	naming := s.NamingSoFar()
	sender := s.identity.Sender(&head, naming)
	if !addsNames(naming) {
		return [...]uint64{sender, sender}
	}
	return [...]uint64{sender, s.identity.Sender(&head, cluster.Naming{})}
}

// addsNames reports whether a naming can give a request another session than none would.
func addsNames(n cluster.Naming) bool {
	return n.Header != "" || n.Cookie != "" || n.Query != "" || n.From != cluster.FromRequest
}
