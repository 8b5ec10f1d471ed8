package main

const (
	clusterPackage  = "readgate/internal/core/cluster"
	schedulePackage = "readgate/internal/server/schedule"
)

// thresholdEdits let a seed reach what otherwise takes more nodes or more load than a run can have.
var thresholdEdits = []edit{
	// A cluster is large once it has as many other nodes as members.
	{clusterPackage, "const leastNodes, nodesPerMember = 12, 4\n",
		"leastNodes, nodesPerMember := 12, 4; if SimSoonLarge { leastNodes, nodesPerMember = 4, 2 }\n"},
	{clusterPackage, "func (m *Map) staying()", "var SimSoonLarge bool; func (m *Map) staying()"},

	// A node keeps a tick, however few requests that gathers.
	{schedulePackage, "if float64(tick) < minGathered*between {", "if !SimAlwaysTicks && float64(tick) < minGathered*between {"},
	{schedulePackage, "func tickFor(", "var SimAlwaysTicks bool; func tickFor("},
}
