package monitor

import (
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// A Health is the state of a partition's replicas.
type Health string

// The states of a partition. Where several apply, it has the last.
const (
	Whole      Health = "whole"       // every replica's node is up
	Moving     Health = "moving"      // it is being copied to another node
	Degraded   Health = "degraded"    // a replica's node is down
	NoMajority Health = "no_majority" // too few are up to store a body
)

// A Partition is where one is kept, and how it fares.
type Partition struct {
	Replicas []cluster.NodeID `json:"replicas"`
	Health   Health           `json:"health"`
}

// Partitions judges those of a map, which may be nil, by which nodes are up.
func Partitions(m *cluster.Map, nodes []node.Member) (partitions []Partition) {
	if m == nil {
		return nil
	}
	isUp := map[cluster.NodeID]bool{}
	for _, n := range nodes {
		isUp[n.ID] = n.Up
	}
	for _, p := range m.Partitions {
		up := 0
		for _, id := range p.Replicas {
			if isUp[id] {
				up++
			}
		}
		health := Whole
		switch {
		case up <= len(p.Replicas)/2:
			health = NoMajority
		case up < len(p.Replicas):
			health = Degraded
		case p.Incoming != cluster.NoNode:
			health = Moving
		}
		partitions = append(partitions, Partition{p.Replicas, health})
	}
	return partitions
}
