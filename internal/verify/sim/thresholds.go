package main

const (
	admissionPackage    = "readgate/internal/gateway/admission"
	clusterPackage      = "readgate/internal/core/cluster"
	replicaPackage      = "readgate/internal/replica"
	routePackage        = "readgate/internal/replica/route"
	blobPackage         = "readgate/internal/storage/blob"
	schedulePackage     = "readgate/internal/server/schedule"
	sequencerPackage    = "readgate/internal/core/sequencer"
	sessionPackage      = "readgate/internal/core/session"
	sessionCachePackage = "readgate/internal/gateway/sessioncache"
	tombstonePackage    = "readgate/internal/storage/tombstone"
)

// thresholdEdits let a seed reach what otherwise takes more nodes or more load than a run can have.
var thresholdEdits = []edit{
	// A cluster is large once it has as many other nodes as members.
	{clusterPackage, "const leastNodes, nodesPerMember = 12, 4\n",
		"leastNodes, nodesPerMember := 12, 4; if SimSoonLarge { leastNodes, nodesPerMember = 4, 2 }\n"},
	{clusterPackage, "func (m *Map) staying()", "var SimSoonLarge bool; func (m *Map) staying()"},

	// Only as many nodes keep partitions as each has replicas, and a group's holders are not among them if others can be.
	{clusterPackage, "return sources * max(3,", "if SimFewKeepers { return m.Settings.Replicas }; return sources * max(3,"},
	{clusterPackage, "const nodesPerHolder = 8\n", "nodesPerHolder := 8; if SimFewKeepers { nodesPerHolder = 1 }\n"},
	{clusterPackage, "func (m *Map) keepersApart()", "var SimFewKeepers bool; func (m *Map) keepersApart()"},

	// Sessions and keys have tags of three bits, so most share theirs. That a session has no read left is the
	// one thing that the leader cannot tell of two at once, and so here it never says it.
	{sequencerPackage, "{ return tag.Short() }", "{ if SimShortTags { tag.Head >>= 61 }; return tag.Short() }; var SimShortTags bool"},
	{sequencerPackage, "c.retires && p.decided", "!SimShortTags && c.retires && p.decided"},

	// A few writes in a searched folder are more than the leader names.
	{sequencerPackage, "maxWritten = 1024", "maxWritten = 2"},

	// A few reads are enough to be stored in the short form.
	{"readgate/internal/core/session", "minShortened, shortenedGroup = 32,", "minShortened, shortenedGroup = 4,"},

	// A few dozen tombstones fill a page, and the memory for them.
	{tombstonePackage, "pageBytes    = 4096", "pageBytes = 128"},
	{tombstonePackage, "s := &Store{Options: options,", "options.MemoryBytes >>= 11; s := &Store{Options: options,"},
	{tombstonePackage, "const maxRewrite = 32", "const maxRewrite = 2"},

	// A node keeps a tick, however few requests that gathers.
	{schedulePackage, "if float64(tick) < minGathered*between {", "if !SimAlwaysTicks && float64(tick) < minGathered*between {"},
	{schedulePackage, "func tickFor(", "var SimAlwaysTicks bool; func tickFor("},

	// A node has room for the work of a few requests, so that newcomers wait at its gate.
	after(admissionPackage, "\tc.places.init(&cfg)\n", "if SimRoom > 0 { c.work[light].node.limit = SimRoom }\n"),
	{admissionPackage, "func New(", "var SimRoom int64; func New("},

	// Most listings load their partitions' names.
	{replicaPackage, "loadOneIn = 32", "loadOneIn = 2"},

	// A replica's news may be shorter than the time between two fetches.
	{replicaPackage, "newsShare, itemBytes = 128, 16", "newsShare, itemBytes = 4096, 16"},

	// A few blobs overflow a replica's list of those that it lacks, and take several pages, batches and open files. A copy takes several pages too.
	{replicaPackage, "searchPageBytes, searchPageRecords = 4 << 20, 16 << 10", "searchPageBytes, searchPageRecords = 8 << 10, 8"},
	{replicaPackage, "recordsPerLock = 256", "recordsPerLock = 2"},
	{routePackage, "MinStrideBytes = 256 << 10", "MinStrideBytes = 4 << 10"},
	{blobPackage, "const maxOpenFiles = 512", "const maxOpenFiles = 2"},

	// Any blob may be packed, and some have several blocks.
	{"readgate/internal/storage/packed", "minBytes   = 8 << 10", "minBytes = 0"},
	{"readgate/internal/storage/packed", "blockBytes = 128 << 10", "blockBytes = 2 << 10"},

	// A commit among three nodes may wait for marks, a few flags take several reports, and a few changes begin a new edition.
	{rollcallPackage, "\tmaxSingles = 2\n", "\n"},
	{rollcallPackage, "\tmaxChanges = 1 << 11\n", "\n"},
	{rollcallPackage, "func (r *Roll) nodes()", "var maxSingles, maxChanges int; var SimSingles, SimChanges = &maxSingles, &maxChanges; func (r *Roll) nodes()"},
	{arrivalPackage, "\tmaxListed = 1 << 16\n", "\n"},
	{arrivalPackage, "func OriginOf(", "var maxListed int; var SimListed = &maxListed; func OriginOf("},

	// A gateway drops a session as soon as another has ended its first task, and lets few events wait. Some have room for all their sessions.
	{sessionCachePackage, "\t\"encoding/binary\"\n", "\"encoding/binary\"; \"math/rand/v2\"\n"},
	{sessionCachePackage, "init(shortBytes, longBytes int64) {", "init(shortBytes, longBytes int64) { shortBytes <<= 3 * rand.N(3); longBytes = shortBytes;"},
	{sessionCachePackage, "keptWhenDone = 512", "keptWhenDone = 1"},
	{sessionCachePackage, "maxPending = 128", "maxPending = 6"},

	// Any read is packed, and the leader keeps any pack, but not for long. Some gateways have room for the writes of only a few shards.
	{sessionPackage, "looseReads = 16", "looseReads = 0"},
	{sessionPackage, "minRepacked = 16", "minRepacked = 1"},
	{sessionPackage, "blockReads = 16", "blockReads = 2"},
	{sequencerPackage, "const minKeptBytes = 512", "const minKeptBytes = 1"},
	{sequencerPackage, "now-k.began >= timing.PackKept", "now-k.began >= timing.PackKept/100"},
	{sequencerPackage, "const maxToldBytes = 64 << 10", "const maxToldBytes = 64"},
	{sessionCachePackage, "maxShortReads = 12", "maxShortReads = 2"},
	{sessionCachePackage, "maxLatest                           = 4096", "maxLatest = 8"},
	{sessionCachePackage, "make([][slotsPerBucket]uint64, w.maxBuckets)", "make([][slotsPerBucket]uint64, 1<<(told.Through%3*4))"},
	{sessionCachePackage, "fetchEvery, p.pack", "fetchEvery/5, p.pack"},

	// Any read set is logged as a difference, also if that is larger.
	{"readgate/internal/gateway/maker", "baseline.SpentBytes < baseline.PackBytes", "baseline.SpentBytes < 200+baseline.PackBytes"},
	{"readgate/internal/gateway/maker", "minBaselineReads = 32", "minBaselineReads = 1"},
	{"readgate/internal/gateway/maker", "len(baseline.Encoded)-baseline.SpentBytes", "200+len(baseline.Encoded)-baseline.SpentBytes"},

	// In every other term, arrears are copied as soon as a partition has lost its majority, and again for every few entries.
	{"readgate/internal/consensus", "> o.LogBytes+o.LogBytes/4\n}", `> o.simLongLog()
} ; func (o *leaderState) simLongLog() int64 { for i := range o.current.Partitions {` +
		` if o.term%2 == 0 && (o.current.Arrears != nil || o.lacksMajority(i)) { return 8 << 10 } }; return o.LogBytes + o.LogBytes/4 }`},

	// Any commit waits for replicas that lag.
	{"readgate/internal/gateway", "minBulkWrites = 16", "minBulkWrites = 1"},
}
