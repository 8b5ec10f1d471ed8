package event

import (
	"math"

	"readgate"
	"readgate/internal/core/cluster"
)

// A Server names the node that answers a fetch. Only that node knows what became of the answer.
type Server uint32

const (
	// UnnamedServer is that of a fetch from version 8, and of any read that is no fetch.
	UnnamedServer Server = 0
	// SeveralServers is that of a ground which stands for the fetches of different nodes.
	SeveralServers Server = math.MaxUint32
)

// ServerOf returns a node's name as a server.
func ServerOf(node cluster.NodeID) Server { return Server(node) + 1 }

// Node undoes ServerOf.
func (s Server) Node() cluster.NodeID { return cluster.NodeID(s - 1) }

// MayBeAny reports whether the server names no one node, so that all have to be asked in its place.
func (s Server) MayBeAny() bool { return s == UnnamedServer || s == SeveralServers }

// Served is a fetch that a request rests on.
type Served struct {
	At readgate.Position // of one of its records
	By Server
}
