// Package faulttest holds the tests that break real node processes.
//
// They know only what an operator does: readgate up, cluster.json, signals, the
// nodes' directories and HTTP. Each runs under a swarm whose history is checked.
// They assert what is answered and that the cluster recovers, never how fast.
package faulttest
