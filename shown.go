package readgate

// A Shown is a version as agents are told it. After a restore or a loss that is not the Position which is stored, since
// an agent may have seen a later one: see the gateway's shown. Only this type may go into an answer about a shard.
type Shown uint64

// A ShownDocument is a Document as agents are given it.
type ShownDocument struct {
	Version     Shown
	Exists      bool
	ContentType string
	Content     []byte
}

// A ShownRead is a read as agents are told it, beside its subject's current version. It is stale if that is the later one.
type ShownRead struct {
	Subject
	Version, Current Shown
	Carried          bool
	By               string // the session that moved it
}

// Made returns the version that a commit at this position has made, as that commit's own answer gives it.
func (p Position) Made() Shown { return Shown(p) }
