package mirror

import (
	"crypto/sha256"

	"readgate/internal/base/lines"
)

// A sum is the SHA-256 of some content. The zero one stands for a file or a shard that does not exist.
type sum [sha256.Size]byte

var absent sum

// A text is what a file or a shard holds.
type text struct {
	sum   sum
	bytes []byte
}

func textOf(content []byte) text { return text{sha256.Sum256(content), content} }

// A cause is why a file and its shard are in conflict.
type cause uint8

// The state stores these numbers.
const (
	noCause      cause = iota
	bothChanged        // in ways that cannot be merged
	neverSynced        // so neither is known to be made from the other
	fileDeleted        // and the shard changed
	shardDeleted       // and the file changed
	wentBack           // to content from before a change in the cluster
	tookBack           // the folder's own changes, and no other
	switched           // by git, to another version
	emptied            // with every other file
	revived            // a shard that has been deleted
	repeated           // a change that the shard has had
	untraced           // a change that the shard may have had, through git or a commit with no answer
	overruled          // lines that were written in the cluster, by a change of git's
	private            // a file that git ignores
	interrupted        // sync, when it may have replaced the file
)

var causes = [...]string{
	bothChanged:  "it has changed here and in the cluster, in ways that cannot be merged",
	neverSynced:  "it differs from the shard, and nothing says which was made from which",
	fileDeleted:  "it was deleted here, and changed in the cluster",
	shardDeleted: "it was changed here, and deleted in the cluster",
	wentBack:     "it has gone back to older content, which would undo a change in the cluster",
	tookBack:     "it has gone back to older content",
	switched:     "git may have put another version in its place",
	emptied:      "it has gone with every other file, and an empty folder deletes nothing",
	revived:      "it is new here, but the cluster has deleted a shard of that name",
	repeated:     "the shard has had some of its change before, which would be made again",
	untraced:     "its change has been in git or got no answer, and the cluster's history cannot show that the shard has not had it already",
	overruled:    "git has brought a change that removes lines of the cluster's, which a merge may have lost",
	private:      "git ignores it, so it may be private, and only the cluster has asked for it",
	interrupted:  "sync was killed while it replaced the file, so nothing says which version was edited",
}

// lasts reports whether a conflict outlasts a change of its file. Most do: an edit on top of older content still undoes what came since.
func (c cause) lasts(file text) bool {
	return c != noCause && c != tookBack && (c != emptied || file.sum == absent)
}

// facts is all that the decision for one file rests on.
type facts struct {
	file, shard text
	// base is what the two last had in common. Its bytes may be unknown.
	base     text
	hasBytes bool
	// open is the cause of a conflict that nobody has settled.
	open cause
	// doubt is why the file, if it differs from the base, may not have been made from it.
	doubt cause
}

// A decision says what the file and the shard are both to hold, unless it has a conflict.
type decision struct {
	conflict cause
	want     text
}

// decide is the whole rule for one file. It never drops a change that either side has made since the base.
func decide(f facts) decision {
	switch {
	case f.file.sum == f.shard.sum, f.file.sum == f.base.sum:
		return decision{want: f.shard}
	case f.open.lasts(f.file):
		return decision{conflict: f.open}
	case f.doubt != noCause:
		return decision{conflict: f.doubt}
	case f.shard.sum == f.base.sum:
		return decision{want: f.file}
	case f.file.sum == absent:
		return decision{conflict: fileDeleted}
	case f.shard.sum == absent:
		return decision{conflict: shardDeleted}
	case f.base.sum == absent:
		return decision{conflict: neverSynced}
	}
	if f.hasBytes {
		if merged, ok := lines.Merge(f.base.bytes, f.file.bytes, f.shard.bytes); ok {
			return decision{want: textOf(merged)}
		}
	}
	return decision{conflict: bothChanged}
}

// includes reports whether a text already has every change from base to next.
func includes(t, base, next text) bool {
	d := decide(facts{file: next, shard: t, base: base, hasBytes: true})
	return d.conflict == noCause && d.want.sum == t.sum
}
