package swarm

import "readgate/internal/verify/history"

// A Script is a session whose requests its caller chooses. They are retried and
// recorded like any agent's. Scripts may run beside each other and beside the
// swarm's steps, but each sends one request at a time.
type Script struct {
	Session string
	client  *client
}

// Script starts a session that is new to the cluster.
func (s *Swarm) Script(name string) *Script {
	c := s.choreClient(0, choreGiveUp)
	c.habits.RandomNode = true // which also leaves it no connection to close
	return &Script{Session: name + "." + s.id, client: c}
}

// Get reads a shard, and returns the last try.
func (s *Script) Get(shard string) history.Op {
	r := getRequest(s.Session, shard)
	s.client.send(&r)
	return r.op
}

// Put commits a shard's whole text under a key, and returns the last try.
func (s *Script) Put(key, shard, text string) history.Op {
	r := postRequest(s.Session, key, []history.Write{{Shard: shard, After: history.Sum([]byte(text))}}, []byte(text))
	s.client.send(&r)
	return r.op
}
