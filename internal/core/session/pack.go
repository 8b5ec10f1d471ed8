package session

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"unsafe"

	"readgate"
	"readgate/internal/core/event"
)

// A Pack has reads that no event is likely to touch again, in a fifth of the memory of their records. It is never changed.
//
// Each is the only record of its shard, is of the whole of that, and has no extra. A read's number is its place in the order of names.
type Pack struct {
	// ID is random, and never 0.
	ID uint64
	// Newest is the latest of the reads' versions.
	Newest readgate.Position
	// Hashes has that of each read's shard. The read of the hash at some index has the number at that index.
	Hashes  event.ShardHashes
	numbers []uint16
	// data has the records by name, and blocks the offset of every blockReads'th.
	data   []byte
	blocks []uint32
	// base is the record from which the others are coded.
	base      record
	nameBytes int // see maxPackedNameBytes

	// These stand for the reads in a view. They also cover those that have been taken out since.
	samples     []Counted // see View.Sample
	late        []LateFetch
	answered    readgate.Position // the latest
	cancellable bool
	refetched   event.ShardFilter
}

const (
	// blockReads is how many records may have to be decoded to find one.
	blockReads = 16
	maxPacked  = math.MaxUint16
	// maxPackedNameBytes lets the record of commits hold all of a pack, where each read takes its name and at most bytesBesideName.
	maxPackedNameBytes, bytesBesideName = 500 << 10, 16
)

// A packedRead is a record with its shard's name.
type packedRead struct {
	name []byte
	record
}

// flags returns those that a packed record may have.
func (r *record) flags() [5]*bool {
	return [...]*bool{&r.fetched, &r.refetched, &r.doubted, &r.undoable, &r.firstHand}
}

// packedNumbers is the length of the list that numbersOf returns.
const packedNumbers = 10

// numbersOf returns a record's numbers, mostly as distances from each other. A pack leaves out each that is 0.
func (p *Pack) numbersOf(r *record) [packedNumbers]uint64 {
	unlessZero := func(at readgate.Position) uint64 {
		if at == 0 {
			return 0
		}
		return 1 + fold(uint64(at-r.first))
	}
	var requestID uint64
	if r.requestID != 0 { // one gateway's are close together
		requestID = 1 + fold(uint64(r.requestID-p.base.requestID))
	}
	return [...]uint64{
		fold(uint64(p.base.first - r.first)), unlessZero(r.version), unlessZero(r.decided), unlessZero(r.began), requestID,
		fold(uint64(r.last - r.first)), unlessZero(r.heldFrom), unlessZero(r.late), uint64(r.call),
		uint64(r.server^p.base.server)<<16 | uint64(r.crowd.spare)<<8 | uint64(r.crowd.writes),
	}
}

// recordOf is the inverse of numbersOf.
func (p *Pack) recordOf(n *[packedNumbers]uint64) record {
	first := p.base.first - readgate.Position(unfold(n[0]))
	unlessZero := func(code uint64) readgate.Position {
		if code == 0 {
			return 0
		}
		return first + readgate.Position(unfold(code-1))
	}
	r := record{
		first: first, version: unlessZero(n[1]), decided: unlessZero(n[2]), began: unlessZero(n[3]),
		last: first + readgate.Position(unfold(n[5])), heldFrom: unlessZero(n[6]), late: unlessZero(n[7]), call: event.CallID(n[8]),
		server: event.Server(n[9]>>16) ^ p.base.server, crowd: crowd{uint8(n[9] >> 8), uint8(n[9])},
	}
	if n[4] != 0 {
		r.requestID = p.base.requestID + event.RequestID(unfold(n[4]-1))
	}
	return r
}

// fold makes a small number of a small difference, whatever its sign.
func fold(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }

func unfold(folded uint64) uint64 { return folded>>1 ^ -(folded & 1) }

// canCode reports whether numbersOf keeps a record's request ID. It does for all but one.
func (p *Pack) canCode(r *record) bool {
	return r.requestID == 0 || fold(uint64(r.requestID-p.base.requestID)) != math.MaxUint64
}

// from yields the reads from the start of a block on, with their numbers. Each is good until the next.
func (p *Pack) from(block int) iter.Seq2[int, *packedRead] {
	return func(yield func(int, *packedRead) bool) {
		var read packedRead
		data := p.data[p.blocks[block]:]
		next := func() uint64 {
			n, size := binary.Uvarint(data)
			data = data[size:]
			return n
		}
		for number := block * blockReads; len(data) > 0; number++ {
			shared, rest := next(), next()
			read.name, data = append(read.name[:shared], data[:rest]...), data[rest:]
			present := binary.LittleEndian.Uint16(data)
			data = data[2:]
			var numbers [packedNumbers]uint64
			for i := range numbers {
				if present>>i&1 != 0 {
					numbers[i] = next()
				}
			}
			read.record = p.recordOf(&numbers)
			for i, flag := range read.flags() {
				*flag = present>>(packedNumbers+i)&1 != 0
			}
			if !yield(number, &read) {
				return
			}
		}
	}
}

// MemoryBytes returns about the memory that the pack takes.
func (p *Pack) MemoryBytes() int {
	return int(unsafe.Sizeof(*p)) + cap(p.Hashes) + 2*cap(p.numbers) + cap(p.data) + 4*cap(p.blocks) +
		cap(p.late)*int(unsafe.Sizeof(LateFetch{})) + cap(p.samples)*int(unsafe.Sizeof(Counted{}))
}

// A packer makes a pack of reads that come in the order of their names.
type packer struct {
	Pack
	last []byte // name
	// keys has each read's hash, and below that its number.
	keys []uint64
}

func (b *packer) add(name []byte, r *record, hash event.ShardHash) {
	shared := 0
	for most := min(len(name), len(b.last)); shared < most && name[shared] == b.last[shared]; {
		shared++
	}
	if b.nameBytes += len(name) - shared + bytesBesideName; len(b.keys)%blockReads == 0 {
		b.blocks, shared = append(b.blocks, uint32(len(b.data))), 0
	}
	b.keys, b.last = append(b.keys, uint64(hash)<<16|uint64(len(b.keys))), append(b.last[:0], name...)
	data := append(binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(shared)), uint64(len(name)-shared)), name[shared:]...)
	head, present := len(data), uint16(0)
	data = append(data, 0, 0)
	for i, n := range b.numbersOf(r) {
		if n != 0 {
			present, data = present|1<<i, binary.AppendUvarint(data, n)
		}
	}
	for i, flag := range r.flags() {
		if *flag {
			present |= 1 << (packedNumbers + i)
		}
	}
	binary.LittleEndian.PutUint16(data[head:], present)
	b.Newest, b.answered = max(b.Newest, r.version), max(b.answered, r.answered())
	b.data, b.cancellable = data, b.cancellable || r.cancellable()
	if b.sample(borrow(name), r); r.isLateFetch() {
		b.late = append(b.late, LateFetch{r.first, r.late})
	}
}

// sample keeps a read if it is the newest of its kind.
func (b *packer) sample(name string, r *record) {
	isAlike := func(s Counted) bool {
		return s.Server == r.server && s.Fetched == r.fetched && (s.RequestID == 0) == (r.requestID == 0) && (s.AsOf == s.Version) == (r.first == r.version)
	}
	if i := slices.IndexFunc(b.samples, isAlike); i < 0 {
		b.samples = append(b.samples, r.plainly(strings.Clone(name), 0))
	} else if b.samples[i].AsOf < r.first {
		b.samples[i] = r.plainly(strings.Clone(name), 0)
	}
}

// plainly is State.counted for a packed record.
func (r *record) plainly(shard string, accepted readgate.Position) Counted {
	return Counted{
		Read: readgate.Read{Subject: readgate.Subject{Name: shard}, Version: r.version, Carried: r.isCarried(accepted)},
		AsOf: r.first, Fetched: r.fetched, Refetched: r.refetched, RequestID: r.requestID, Server: r.server, Crowd: r.crowd.size(),
	}
}

func (b *packer) finish() *Pack {
	p := b.Pack
	p.ID, p.data, p.blocks = rand.Uint64()|1, slices.Clone(p.data), slices.Clone(p.blocks) // with no room to spare
	p.Hashes, p.numbers = make(event.ShardHashes, 0, len(b.keys)*event.ShardHashBytes), make([]uint16, 0, len(b.keys))
	slices.Sort(b.keys)
	for _, key := range b.keys {
		p.Hashes, p.numbers = p.Hashes.Append(event.ShardHash(key>>16)), append(p.numbers, uint16(key))
	}
	return &p
}

// Packed are the reads of a pack that a session still keeps there. None of their shards was written between its read and Since.
type Packed struct {
	*Pack
	Since readgate.Position
	// Out has the sorted indexes of the hashes whose reads have been taken out. Of equal hashes it has all or none.
	Out []uint16
	// Accepted is the position of the session's last accept, and Kept is sequencer.Result.PackKept. Only a view has them.
	Accepted readgate.Position
	Kept     bool
}

// Len returns the number of the reads. It may be called on nil.
func (p *Packed) Len() int {
	if p == nil || p.Pack == nil {
		return 0
	}
	return len(p.numbers) - len(p.Out)
}

// Refetched has the shards of those that are marked so. It may be called on nil.
func (p *Packed) Refetched() event.ShardFilter {
	if p == nil {
		return 0
	}
	return p.refetched
}

// NumbersOut returns the sorted numbers of the reads that have been taken out.
func (p *Packed) NumbersOut() []int {
	numbers := make([]int, len(p.Out))
	for i, index := range p.Out {
		numbers[i] = int(p.numbers[index])
	}
	slices.Sort(numbers)
	return numbers
}

// Whole yields every read of the pack, also those that have been taken out, by number.
func (p *Packed) Whole() iter.Seq[readgate.Read] {
	return func(yield func(readgate.Read) bool) {
		for _, r := range p.from(0) {
			if !yield(r.plainly(string(r.name), p.Accepted).Read) {
				return
			}
		}
	}
}

// A Claim says that a shard had a version at a position.
type Claim struct {
	Shard         readgate.ID
	Version, AsOf readgate.Position
}

// Claims yields what is known of each read.
func (p *Packed) Claims() iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		for _, r := range p.all() {
			if !yield(Claim{readgate.ShardID(borrow(r.name)), r.version, max(r.first, p.Since)}) {
				return
			}
		}
	}
}

// all yields the reads, with their numbers. Each is good until the next.
func (p *Packed) all() iter.Seq2[int, *packedRead] {
	return func(yield func(int, *packedRead) bool) {
		if p.Pack == nil {
			return
		}
		out := p.NumbersOut()
		for number, read := range p.from(0) {
			if len(out) > 0 && out[0] == number {
				out = out[1:]
			} else if !yield(number, read) {
				return
			}
		}
	}
}

// Len returns the number of the view's reads, with those that are packed.
func (v *View) Len() int { return len(v.Reads) + v.Packed.Len() }

// Sample yields the view's Reads, and then the newest packed read of each kind. Two are of a kind if they have one server, and
// are alike in whether they are fetched, settled and the session's own writes. It may also yield some that have ended.
func (v *View) Sample() iter.Seq[*Counted] {
	return func(yield func(*Counted) bool) {
		for i := range v.Reads {
			if !yield(&v.Reads[i]) {
				return
			}
		}
		for i := 0; v.Packed != nil && i < len(v.Packed.samples) && yield(&v.Packed.samples[i]); {
			i++
		}
	}
}

// Latest returns the position of the view's latest read, or 0.
func (v *View) Latest() (at readgate.Position) {
	for r := range v.Sample() {
		at = max(at, r.AsOf)
	}
	return at
}

// Unpack moves the view's packed reads, if it has any, to its Reads.
func (v *View) Unpack() {
	if v.Packed == nil {
		return
	}
	reads := make([]Counted, 0, v.Len())
	for _, r := range v.Packed.all() {
		reads = append(reads, r.plainly(string(r.name), v.Packed.Accepted))
	}
	v.Reads, v.Packed = merge(reads, slices.Clone(v.Reads)), nil
}
