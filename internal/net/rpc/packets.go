package rpc

import "readgate/internal/net/transport"

// Packets returns the count of those that have carried Raft, submissions and heartbeats to another node.
func (e *Endpoint) Packets(to string) transport.Packets { return e.net.Packets(to) }
