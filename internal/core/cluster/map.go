// Package cluster describes who is in a cluster and who holds what.
//
// The Map is replicated through the sequencer's log, so every node sees the
// same sequence of maps. A published map is never changed: Clone it first.
package cluster

import (
	"encoding/binary"
	"slices"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A NodeID is the number that an operator gives a node, from 0 up.
type NodeID int32

// NoNode stands where there is no node.
const NoNode NodeID = -1

// A MemberID is a Raft member's ID. A node that may have forgotten what it promised
// under one member ID takes a new one, so a node has many over its life. 0 is no member ID.
type MemberID uint64

// NewMemberID makes a member ID for a node from a random number.
func NewMemberID(node NodeID, random uint64) MemberID {
	return MemberID(uint64(node)<<48 | random>>16 | 1)
}

// Node returns the node that a member ID belongs to.
func (s MemberID) Node() NodeID { return NodeID(s >> 48) }

// MaxNodeID is the largest ID that fits in a MemberID.
const MaxNodeID = 1<<16 - 1

// A Node is one member of the cluster.
type Node struct {
	ID      NodeID
	Address string // where its peers reach it
	URL     string // where agents reach it
	Zone    string
	// Incarnation is drawn anew at each start, since any start may be from an older
	// disk. What a node acknowledged in one incarnation counts for nothing in the next.
	Incarnation uint64
	// MemberID is set if the node is to be a member of the sequencer.
	MemberID MemberID
	// Leaving is set once an operator has asked for the node's removal.
	Leaving bool
	// PreferMember is set on a machine that an operator wants as a member. Fields leaves
	// it out, since format 4 had none; the map and a report each code it after their nodes.
	PreferMember bool
	// Host is the one that has the node's number. It is coded like PreferMember.
	Host HostID
	// Stopping is set once this incarnation has begun a clean stop. It is coded like PreferMember.
	Stopping bool
	// Drains rises when an operator drains the node or takes that back, and is odd between. Only the map codes it, after its nodes.
	Drains uint64
	// LentVote is set if it is to be a member again when it returns from that stop. It is coded like Drains.
	LentVote bool
	// Version is the latest that this incarnation can speak, or 0 if it has never reported one. It is coded like PreferMember.
	Version Version
	// Filling holds the partitions of which it is a replica, but has yet to fetch some bodies. It is coded like Drains.
	Filling PartitionSet
	// Custody holds the partitions that it has left, and whose bodies it keeps until their replicas have them all. It is coded like Drains.
	Custody PartitionSet
	// WrittenOff is the epoch in which an operator last asked for its removal, until it reports that it has seen that map, and else 0.
	// It is coded like Drains.
	WrittenOff uint64
	// VersionsGivenUp is set from an operator's word that the node is lost for good, until it reports again.
	// It is false before version 9, and is coded like Drains.
	VersionsGivenUp bool
}

// Drained reports whether an operator wants the node to have no work for now.
func (n *Node) Drained() bool { return n.Drains%2 == 1 }

// A Partition says where one share of the sessions and shards is kept.
type Partition struct {
	Replicas []NodeID
	// Incoming, unless it is NoNode, is copying the partition. Once it has all
	// of it, it joins Replicas, and Outgoing, unless that is NoNode, leaves.
	Incoming, Outgoing NodeID
	// Since is the epoch in which that move began. For a partition with none, it is that in which the last one ended, or 0.
	Since uint64
}

// Holds reports whether node keeps the partition or is copying it.
func (p *Partition) Holds(node NodeID) bool {
	return p.Incoming == node || slices.Contains(p.Replicas, node)
}

// Holders returns the nodes that keep a partition or are copying it.
func (p *Partition) Holders() []NodeID {
	if p.Incoming == NoNode {
		return p.Replicas
	}
	return append(slices.Clone(p.Replicas), p.Incoming)
}

// Next returns the replicas as they will be after the move in progress.
func (p *Partition) Next() []NodeID {
	if p.Incoming == NoNode {
		return p.Replicas
	}
	next := slices.DeleteFunc(slices.Clone(p.Replicas), func(n NodeID) bool { return n == p.Outgoing })
	return append(next, p.Incoming)
}

// Settings must be the same on every node, so they are part of the map.
type Settings struct {
	// Replicas is the number of copies of each partition, and of sequencer members.
	Replicas int
	// MaxReads is the number of distinct reads past which a session is pruned.
	MaxReads int
	// Restored is set on a cluster that was made from a backup, or has had a loss. It knows
	// nothing of the reads made since, so a session must be reset before it may commit.
	// An operator lifts this quarantine once no earlier agent is left.
	Restored bool
	// Awaits is the ID of the backup that the cluster was founded for, until that
	// has been loaded. Meanwhile it serves no agent.
	Awaits uint64
	// Floor is 0, or the position from which the cluster went on after its restore or its latest loss.
	// That is above every position that was given out before. Agents are shown no version below it.
	Floor readgate.Position
	// Rules are the settings that an operator may change while the cluster runs.
	Rules Rules
}

// A Map is the cluster's membership and placement.
type Map struct {
	// Epoch rises with every change.
	Epoch    uint64
	Settings Settings
	// Formed is false only in a first disk's map, and in the first maps of a cluster that version 8 founded. A Directory takes no such map.
	Formed     bool
	Nodes      []Node // by ID
	Partitions []Partition
	// Removed lists the nodes that have left. Their IDs are not used again.
	Removed []NodeID
	// Replaced lists the hosts whose number has gone to another. They are not admitted again.
	Replaced []HostID
	// Losses has the latest last.
	Losses []Loss
	Groups []Group // oldest first
	// LastGroup is the ID of the latest group that was made.
	LastGroup GroupID
	// Version is the one at which the cluster was founded or last finalized. It is 0 if that was before version 7.
	Version Version
	// Periods has the latest last. It is empty before version 8.
	Periods []Period
	// StrayUntil is the log time up to which a removed node is taken to run; see StrayFor. It is 0 before version 9.
	StrayUntil time.Duration
	// Arrears is nil unless some partitions are in arrears, which none is before version 9.
	Arrears *Arrears
	// Affirmed is the log time at which an operator last asked for settings that were in force already. It is 0 before version 10.
	Affirmed time.Duration
}

// MaxPartitions is the most partitions that a map can have, and the default.
const MaxPartitions = 256

// PartitionOf returns the partition that holds a session, shard or listing.
func (m *Map) PartitionOf(id readgate.ID) int {
	return int(binary.BigEndian.Uint16(id[:])) % len(m.Partitions)
}

// Node returns the node with the given ID, or nil.
func (m *Map) Node(id NodeID) *Node {
	i, ok := slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return int(n.ID - id) })
	if !ok {
		return nil
	}
	return &m.Nodes[i]
}

// Fills reports whether a node is a replica of a partition whose old versions it has yet to fetch.
func (m *Map) Fills(id NodeID, partition int) bool {
	n := m.Node(id)
	return n != nil && n.Filling.Has(partition)
}

// Custodians returns the nodes that have custody of a partition's bodies.
func (m *Map) Custodians(partition int) (ids []NodeID) {
	for i := range m.Nodes {
		if m.Nodes[i].Custody.Has(partition) {
			ids = append(ids, m.Nodes[i].ID)
		}
	}
	return ids
}

// BodyHolders returns the nodes that may have a partition's bodies: its holders and its custodians.
func (m *Map) BodyHolders(partition int) []NodeID {
	holders := m.Partitions[partition].Holders()
	return append(slices.DeleteFunc(m.Custodians(partition), m.Partitions[partition].Holds), holders...)
}

// GivenUp reports whether replicas need not wait for a node's old versions while it is down.
func (m *Map) GivenUp(id NodeID) bool { return m.Node(id).VersionsGivenUp }

// LastHolder reports whether a node is one of those that are silent, and may have bodies that the others lack.
func (m *Map) LastHolder(id NodeID, silent []NodeID) bool {
	if !slices.Contains(silent, id) {
		return false
	}
	for i, p := range m.Partitions {
		filled := func(other NodeID) bool { return !slices.Contains(silent, other) && !m.Fills(other, i) }
		if (slices.Contains(p.Replicas, id) || m.Node(id).Custody.Has(i)) && !slices.ContainsFunc(p.Replicas, filled) {
			return true
		}
	}
	return false
}

// AllNodes returns the map's nodes, and none of a nil map.
func (m *Map) AllNodes() []Node {
	if m == nil {
		return nil
	}
	return m.Nodes
}

// Large reports whether the cluster has so many nodes that its members do nothing but keep
// the log. Every request waits for them, so any other work there would delay all agents.
// Nodes that are down count too: the loss of one must not move partitions back.
func (m *Map) Large() bool {
	const leastNodes, nodesPerMember = 12, 4
	return m.staying() >= max(leastNodes, nodesPerMember*m.Settings.Replicas)
}

func (m *Map) staying() (nodes int) {
	for _, n := range m.Nodes {
		if !n.Leaving {
			nodes++
		}
	}
	return nodes
}

// Clone returns a copy that shares nothing with m.
func (m *Map) Clone() *Map {
	c := *m
	c.Nodes, c.Partitions, c.Removed = slices.Clone(m.Nodes), slices.Clone(m.Partitions), slices.Clone(m.Removed)
	c.Replaced, c.Losses = slices.Clone(m.Replaced), slices.Clone(m.Losses)
	for i := range c.Partitions {
		c.Partitions[i].Replicas = slices.Clone(c.Partitions[i].Replicas)
	}
	c.Groups, c.Periods = slices.Clone(m.Groups), slices.Clone(m.Periods)
	for i := range c.Groups {
		c.Groups[i].Replicas = slices.Clone(c.Groups[i].Replicas)
	}
	return &c
}

// Fields implements wire.Message.
func (m *Map) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Settings.Replicas)
	wire.Int(c, &m.Settings.MaxReads)
	c.Bool(&m.Settings.Restored)
	wire.Int(c, &m.Settings.Awaits)
	wire.Int(c, &m.Settings.Floor)
	// Format 4 had a plain flag here, and nothing after Removed.
	const formed, hasAdditions = 1, 2
	flags := uint8(hasAdditions)
	if m.Formed {
		flags |= formed
	}
	wire.Int(c, &flags)
	if c.Reading() {
		m.Formed = flags&formed != 0
	}
	wire.Slice(c, &m.Nodes)
	wire.Slice(c, &m.Partitions)
	wire.Ints(c, &m.Removed)
	if flags&hasAdditions != 0 {
		c.Nested((*mapAdditions)(m))
	}
}

// mapAdditions codes what the map has gained since format 4, each part with wire.Codec.Added.
// They are nested because a map is stored with other fields after it.
type mapAdditions Map

func (m *mapAdditions) Fields(c *wire.Codec) {
	if c.Added(1, m.Settings.Rules != Rules{}) {
		m.Settings.Rules.Fields(c)
	}
	if c.Added(2, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.PreferMember })) {
		for i := range m.Nodes {
			c.Bool(&m.Nodes[i].PreferMember)
		}
	}
	if c.Added(3, len(m.Replaced) > 0 || slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Host != 0 })) {
		for i := range m.Nodes {
			wire.Int(c, &m.Nodes[i].Host)
		}
		wire.Ints(c, &m.Replaced)
	}
	if c.Added(4, m.Settings.Rules.Naming != Naming{}) {
		m.Settings.Rules.Naming.Fields(c)
	}
	if c.Added(5, m.Settings.Rules.Proxies.All) {
		c.Bool(&m.Settings.Rules.Proxies.All)
	}
	if c.Added(6, m.Settings.Rules.Naming.Networks != "") {
		c.String((*string)(&m.Settings.Rules.Naming.Networks))
	}
	if c.Added(7, len(m.Losses) > 0) {
		wire.Slice(c, &m.Losses)
	}
	if c.Added(12, m.Settings.Rules.Parts != "") {
		c.String((*string)(&m.Settings.Rules.Parts))
	}
	if c.Added(13, m.Settings.Rules.Patience != 0) {
		wire.Int(c, &m.Settings.Rules.Patience)
	}
	if c.Added(20, len(m.Groups) > 0) {
		wire.Slice(c, &m.Groups)
	}
	if c.Added(21, m.LastGroup != 0 || m.Settings.Rules.Layout != Layout{}) {
		wire.Int(c, &m.LastGroup)
		m.Settings.Rules.Layout.Fields(c)
	}
	if c.Added(22, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Stopping || n.LentVote || n.Drains != 0 })) {
		for i := range m.Nodes {
			c.Bool(&m.Nodes[i].Stopping)
			wire.Int(c, &m.Nodes[i].Drains)
			c.Bool(&m.Nodes[i].LentVote)
		}
	}
	if c.Added(30, m.Settings.Rules.Quotas != "") {
		c.String((*string)(&m.Settings.Rules.Quotas))
	}
	if c.Added(35, m.Settings.Rules.Valid != "") {
		c.String((*string)(&m.Settings.Rules.Valid))
	}
	if c.Added(40, m.Version != 0 || slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Version != 0 })) {
		wire.Int(c, &m.Version)
		for i := range m.Nodes {
			wire.Int(c, &m.Nodes[i].Version)
		}
	}
	if c.Added(50, len(m.Periods) > 0) {
		wire.Slice(c, &m.Periods)
	}
	if c.Added(55, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Filling != PartitionSet{} })) {
		for i := range m.Nodes {
			c.Array(m.Nodes[i].Filling[:])
		}
	}
	if c.Added(56, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Custody != PartitionSet{} })) {
		for i := range m.Nodes {
			c.Array(m.Nodes[i].Custody[:])
		}
	}
	if c.Added(57, slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.GivenUp })) {
		for i := range m.Losses {
			c.Bool(&m.Losses[i].GivenUp)
		}
	}
	if c.Added(58, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.WrittenOff != 0 })) {
		for i := range m.Nodes {
			wire.Int(c, &m.Nodes[i].WrittenOff)
		}
	}
	if c.Added(59, m.Settings.Rules.TrashRetention != 0) {
		wire.Int(c, &m.Settings.Rules.TrashRetention)
	}
	if c.Added(70, slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.VersionsGivenUp })) {
		for i := range m.Nodes {
			c.Bool(&m.Nodes[i].VersionsGivenUp)
		}
	}
	if c.Added(71, m.Settings.Rules.Merges != Merges{}) {
		m.Settings.Rules.Merges.Fields(c)
	}
	if p := &m.Settings.Rules.Proxies; c.Added(72, p.isList()) {
		c.String(&p.Holders)
		c.String((*string)(&p.Networks))
	}
	if c.Added(90, m.StrayUntil != 0) {
		wire.Int(c, &m.StrayUntil)
	}
	if c.Added(95, m.Arrears != nil) {
		wire.Optional(c, &m.Arrears)
	}
	if c.Added(110, m.Affirmed != 0) {
		wire.Int(c, &m.Affirmed)
	}
}

// Fields implements wire.Message.
func (n *Node) Fields(c *wire.Codec) {
	wire.Int(c, &n.ID)
	c.String(&n.Address)
	c.String(&n.URL)
	c.String(&n.Zone)
	wire.Int(c, &n.Incarnation)
	wire.Int(c, &n.MemberID)
	c.Bool(&n.Leaving)
}

// Fields implements wire.Message.
func (p *Partition) Fields(c *wire.Codec) {
	wire.Ints(c, &p.Replicas)
	wire.Int(c, &p.Incoming)
	wire.Int(c, &p.Outgoing)
	wire.Int(c, &p.Since)
}
