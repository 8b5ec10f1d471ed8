package readgate

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"strings"
)

// An Epoch is a generation of agents. Their sessions and keys are hashed with it, so that all that
// remains of them can be dropped once an operator has retired it. Epoch 0 is that of plain hashes.
type Epoch uint16

// An ID shows its epoch, so that no event or record has to carry one: its bytes 2 to 7 are the epoch, masked by
// the eight that follow. That leaves 80 bits to tell the names of one epoch apart.
//
// One plain hash in 2^48 happens to show any given epoch. It is then treated as that epoch's in every way,
// and so is refused once that is retired. It is never taken for new.

const epochBits = 48

func (id ID) epochMask() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return binary.BigEndian.Uint64(id[8:]) * odd >> (64 - epochBits)
}

// In returns the ID that stands for the same name in an epoch. The ID must be a hash that covers the epoch.
func (id ID) In(epoch Epoch) ID {
	if epoch != 0 {
		binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])>>epochBits<<epochBits|(id.epochMask()^uint64(epoch)))
	}
	return id
}

// Epoch returns the epoch of a session's or a key's ID.
func (id ID) Epoch() Epoch {
	if shown := binary.BigEndian.Uint64(id[:])&(1<<epochBits-1) ^ id.epochMask(); shown == uint64(Epoch(shown)) {
		return Epoch(shown)
	}
	return 0
}

var holderPattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._@-]{0,63}$`)

// IsHolder reports whether a name has the form of a holder's.
func IsHolder(name string) bool { return holderPattern.MatchString(name) }

// An owner is what a session's name has before its first slash: the holder of its token. Outside epoch 0 that is
// followed by the epoch, as in "planners (epoch 3)/task-17". So one name means one session, wherever it is shown or compared.
const ownerEpochPrefix, ownerEpochSuffix = " (epoch ", ")"

// Owner returns what the names of a holder's sessions begin with in an epoch, before a slash.
func Owner(holder string, epoch Epoch) string {
	if epoch == 0 {
		return holder
	}
	return holder + ownerEpochPrefix + strconv.Itoa(int(epoch)) + ownerEpochSuffix
}

// EpochOf returns the epoch of a session.
func EpochOf(session string) Epoch {
	owner, _, owned := strings.Cut(session, "/")
	owner, closed := strings.CutSuffix(owner, ownerEpochSuffix)
	if !owned || !closed || strings.HasPrefix(owner, plainPrefix) {
		return 0
	}
	_, number, _ := strings.Cut(owner, ownerEpochPrefix)
	epoch, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return 0
	}
	return Epoch(epoch)
}

// WithoutEpoch returns a session's name as holder/name, whichever epoch it is in.
func WithoutEpoch(session string) string {
	if EpochOf(session) == 0 {
		return session
	}
	owner, name, _ := strings.Cut(session, "/")
	holder, _, _ := strings.Cut(owner, ownerEpochPrefix)
	return holder + "/" + name
}

// WithEpoch returns a holder's session's name with its epoch spelt out, also if that is 0.
func WithEpoch(session string) string {
	if EpochOf(session) != 0 {
		return session
	}
	return strings.Replace(session, "/", firstEpoch, 1)
}

// WithoutFirstEpoch undoes WithEpoch.
func WithoutFirstEpoch(spelt string) string {
	if session := strings.Replace(spelt, firstEpoch, "/", 1); WithEpoch(session) == spelt {
		return session
	}
	return spelt
}

const firstEpoch = ownerEpochPrefix + "0" + ownerEpochSuffix + "/"

// plainPrefix is no part of a name's hash. Agents cannot spell it.
const plainPrefix = "\x01"

// PlainSession returns the name in epoch 0 of a session that has no holder, whatever that name looks like.
func PlainSession(name string) string {
	if EpochOf(name) != 0 {
		return plainPrefix + name
	}
	return name
}
