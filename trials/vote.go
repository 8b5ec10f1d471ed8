//go:build linux

package main

// Validation by prepare and vote. The shards' replicas check versions and take locks without
// waiting. The decision still goes through the log, since the contract needs one order of
// positions; the feed then applies the write and releases the locks.

const (
	voteRetries = 3
	exclusive   = -1
)

type locks struct {
	readers  map[uint64]int      // by shard; exclusive for a writer
	held     map[uint64][]uint64 // attempt to its shards
	released map[uint64]bool     // so that a prepare that comes after its verdict locks nothing
}

func newLocks() locks { return locks{map[uint64]int{}, map[uint64][]uint64{}, map[uint64]bool{}} }

func (n *node) holdVote(commit message, retries int, answer outcome) {
	n.lastCall++
	commit.attempt = n.lastCall<<6 | uint64(n.self)
	asked, needed := 1, 1
	if n.Validation == "vote3" {
		asked, needed = 3, 2
	}
	var yes, no [maxReads]int
	ballots := make([][]record, n.Nodes)
	for _, r := range commit.records {
		replicas := n.replicasOf(n.partitionOf(r.shard))
		for _, to := range replicas[:asked] {
			ballots[to] = append(ballots[to], r)
		}
	}
	open, decided, result := len(commit.records), false, accepted
	tally := func(ballot []record, v verdict) {
		for _, r := range ballot {
			if i := r.id % maxReads; v == accepted {
				if yes[i]++; yes[i] == needed {
					open--
				}
			} else if no[i]++; no[i] == needed {
				open, result = open-1, undecided
			}
		}
		if v == stale {
			open, result = 0, stale
		}
		if decided = open == 0; !decided {
			return
		}
		commit.verdict = result
		n.call(leader, commit, func(m message) {
			if m.verdict == undecided && retries < voteRetries {
				n.holdVote(commit, retries+1, answer)
			} else {
				answer(m.verdict, m.position, retries)
			}
		})
	}
	for to, ballot := range ballots {
		if ballot != nil {
			n.call(to, message{kind: kindPrepare, attempt: commit.attempt, shard: commit.shard, records: ballot}, func(m message) {
				if !decided {
					tally(ballot, m.verdict)
				}
			})
		}
	}
}

func (n *node) prepare(m message) {
	v := n.lock(m)
	if v == accepted && n.Validation == "vote3" {
		n.replyDurably(m, message{verdict: v})
	} else {
		n.reply(m, message{verdict: v})
	}
}

// lock takes all of a ballot's locks or none.
func (n *node) lock(m message) verdict {
	v := accepted
	for _, r := range m.records {
		if n.versions[r.shard] > r.version {
			return stale
		}
		if held := n.readers[r.shard]; held == exclusive || held > 0 && r.shard == m.shard || n.released[m.attempt] {
			v = undecided
		}
	}
	if v != accepted || n.Sabotage == "no-locks" {
		return v
	}
	for _, r := range m.records {
		if r.shard == m.shard {
			n.readers[r.shard] = exclusive
		} else {
			n.readers[r.shard]++
		}
		n.held[m.attempt] = append(n.held[m.attempt], r.shard)
	}
	return accepted
}

func (n *node) release(attempt uint64) {
	for _, shard := range n.held[attempt] {
		if n.readers[shard]--; n.readers[shard] <= 0 {
			delete(n.readers, shard)
		}
	}
	delete(n.held, attempt)
	n.released[attempt] = true
}
