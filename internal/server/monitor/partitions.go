package monitor

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// A Health is the state of a partition's replicas.
type Health string

// The states of a partition. Where several apply, it has the last.
const (
	Whole      Health = "whole"       // every replica is up and has all of it
	Moving     Health = "moving"      // it is being copied to another node
	Degraded   Health = "degraded"    // a replica is down, or is catching up
	NoMajority Health = "no_majority" // too few are up to store a body
)

// A Partition is where one is kept, and how it fares.
type Partition struct {
	Replicas []cluster.NodeID `json:"replicas"`
	Health   Health           `json:"health"`
}

// Partitions judges those of a map, which may be nil, by which nodes are up and which partitions each is known to lack.
func Partitions(m *cluster.Map, nodes []node.Summary, lacking map[cluster.NodeID][]int) (partitions []Partition) {
	if m == nil {
		return nil
	}
	isUp := map[cluster.NodeID]bool{}
	for _, n := range nodes {
		isUp[n.ID] = n.Up
	}
	for number, p := range m.Partitions {
		up, lacked := 0, false
		for _, id := range p.Replicas {
			lacked = lacked || slices.Contains(lacking[id], number)
			if isUp[id] {
				up++
			}
		}
		health := Whole
		switch {
		case up <= len(p.Replicas)/2:
			health = NoMajority
		case up < len(p.Replicas), lacked:
			health = Degraded
		case p.Incoming != cluster.NoNode:
			health = Moving
		}
		partitions = append(partitions, Partition{p.Replicas, health})
	}
	return partitions
}
