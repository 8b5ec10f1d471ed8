package worktree

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"readgate/internal/base/lines"
)

// Moment is the longest time that is allowed between a change and the news of it.
const Moment = 100 * time.Millisecond

// A File has changed since it held Base, which it did at an inquiry's mark or later.
type File struct {
	Name      string
	Base, Now Text
	// Born is when the file was created, in nanoseconds, or 0. Git never writes into a file: it makes a new one.
	Born int64
	// BirthOf tells that of any file.
	BirthOf func(*os.File) int64
	// If it has been removed, a git command that has ended between these times may have done that.
	GoneAfter, GoneBefore int64
	// Kept is set if it is known to be the very file that held Base.
	Kept bool
	// Watched is set if a pass has followed each git command at once, so that none lies hidden beneath an edit.
	Watched bool
	// Saved is set if it was seen to be put in place as editors do, and git does not.
	Saved bool
	// Doubted is set if git is known to have replaced it. Only a later command can have brought Base back.
	Doubted bool
}

// A Source says who made a change.
type Source uint8

// The sources, by rising doubt.
const (
	// Edited is a person's edit of the base.
	Edited Source = iota
	// Brought was made on the base too, but git has brought some of it from elsewhere.
	Brought
	// Replaced may have been made from another text of git's, and would then undo what that lacks.
	Replaced
	// Foreign is another branch's text, or has the markers of a conflict.
	Foreign
)

// An Origin says where a file's change has come from.
type Origin struct {
	Source Source
	// Text is the file's, with the base's line ends if git has converted those.
	Text Text
	// Fork is the text on which git's commits were made, and Head what they have made of it.
	Fork, Head Text
	// Made is when the newest commit was written that has been Brought.
	Made time.Time
	// OnHead is set if the file is Head, with at most a person's edits.
	OnHead bool
	// Restores is set if it brings back a line from before Fork, as git revert does.
	Restores bool
	// AsIndexed is set if no command has left a trace, but it is a new file with the index's text, as git checkout-index writes.
	AsIndexed bool
}

// Origin works out where a file's change has come from. In doubt it gives the later Source.
func (q *Inquiry) Origin(ctx context.Context, f File) (Origin, error) {
	v, mark := q.view, q.mark
	o := Origin{Text: f.Now}
	if !f.Doubted && (f.Kept || f.Born != 0 && f.Born < mark.Stirred && mark.Stirred <= v.Stirred) {
		return o, nil
	}
	if !f.Doubted && v.Mark == mark {
		if f.Born == 0 || f.Saved || !f.Base.Exists || same(f.Now, f.Base) || !canName(f.Name) {
			return o, nil
		}
		index, err := q.text(ctx, ":0:"+f.Name)
		o.AsIndexed = same(index, f.Now)
		return o, err
	}
	if !canName(f.Name) || hasMarkers(f.Now) && !hasMarkers(f.Base) {
		return Origin{Source: Foreign}, nil
	}
	t, err := q.follow(ctx, f.Name, f.Base.Like)
	if err != nil {
		return o, err
	}
	stashed := v.Stash != mark.Stash
	staged := mark.Staged && v.Indexed != mark.Indexed && (f.Now.Exists || len(q.moves) == 0) // the text that was staged is no longer known
	if !stashed && !staged && !f.Doubted && f.Now.Exists && t.isEmpty() {
		return o, nil
	}
	c := &comparison{trail: t, File: f, changes: lines.Changes(f.Base.Bytes, f.Now.Bytes)}
	c.wrote = t.moved || stashed || staged || f.Doubted && (f.Now.Exists || !t.left.Exists)
	// A command that changes neither HEAD nor the index can write a file too, as git restore --source does.
	ruledOut := f.Saved || f.Watched && v.Like(mark)
	c.near = c.wrote || !ruledOut
	c.wentWithGit = f.GoneAfter <= v.Stirred && v.Stirred < f.GoneBefore
	if c.wentWithGit && !f.Now.Exists && !t.left.Exists && !t.index.Exists && v.Indexed != mark.Indexed && len(q.moves) == 0 {
		if c.wasStaged, err = q.hasLooseText(ctx, f.Base.Bytes); err != nil {
			return o, err
		}
	}
	o.Fork, o.Head = t.fork, t.head
	o.OnHead = same(t.left, f.Base) && !stashed
	o.Restores = slices.ContainsFunc(t.older, c.gainsFrom)
	switch {
	case t.brought != nil && mark.Branch != "" && v.Branch != mark.Branch:
		o.Source = Foreign
	case c.replaced(), slices.ContainsFunc(append([]Text{t.index}, t.own...), func(staged Text) bool { return c.fromStaged(q, staged) }):
		o.Source = Replaced
	case t.brought != nil || stashed || staged || f.Doubted && f.Now.Exists || slices.ContainsFunc(t.others, c.gainsFrom):
		o.Source = Brought
	}
	if restored := withEndsOf(f.Base.Bytes, f.Now.Bytes); !bytes.Equal(restored, f.Now.Bytes) && !f.Saved {
		converts, err := v.converts(ctx, f.Name)
		switch {
		case err != nil:
			return o, err
		case !converts:
		case len(restored) < len(f.Now.Bytes) || stashed || slices.ContainsFunc(q.moves, func(m move) bool { return !m.own }):
			o.Text.Bytes = restored
		case len(q.moves) == 0: // people take out CRs too
			o.Source = max(o.Source, Replaced)
		}
	}
	if o.Source == Brought && t.start != "" {
		var out string
		out, err = v.repo.ask(ctx, "", "--literal-pathspecs", "log", "-1", "--no-merges", "--full-history", "--ignore-missing", "--format=%at", "HEAD", "^"+t.start, "--", f.Name)
		seconds, _ := strconv.ParseInt(strings.TrimSpace(out), 10, 64)
		o.Made = time.Unix(seconds, 0)
	}
	return o, err
}

// canName reports whether git cat-file can be asked about a file.
func canName(name string) bool { return !strings.ContainsAny(name, "\r\n") }

// Committed reports whether some of a file's change may be in a commit, and so in other clones.
func (q *Inquiry) Committed(ctx context.Context, f File) (bool, error) {
	if len(q.moves) == 0 || len(q.moves) > maxMoves || q.mark.Commit == "" || !canName(f.Name) {
		return len(q.moves) > 0, nil
	}
	left, err := q.text(ctx, q.mark.Commit+":"+f.Name)
	for _, m := range q.moves {
		if next, err := q.text(ctx, m.commit+":"+f.Name); err != nil || !same(next, left) && !same(next, f.Base) {
			return true, err
		}
	}
	return false, err
}

func hasMarkers(t Text) bool {
	begins := func(marker string) bool {
		return bytes.HasPrefix(t.Bytes, []byte(marker)) || bytes.Contains(t.Bytes, []byte("\n"+marker))
	}
	return begins("<<<<<<< ") && begins(">>>>>>> ")
}

// A comparison holds a file's change against the texts of its trail.
type comparison struct {
	trail
	File
	changes []lines.Change // from Base to Now
	// wrote is set if a command has run that writes files, and near if one may have, with an edit after it.
	wrote, near bool
	// wentWithGit is set if a command may have been running when the file was removed.
	wentWithGit bool
	// wasStaged is set if it was in no commit, and yet git has its text, as between git add and git restore --staged --worktree.
	wasStaged bool
}

// replaced reports whether the file may have been made from a text that lacks some of the base.
func (c *comparison) replaced() bool {
	if !c.Now.Exists { // only the commands that leave a trace can be told from rm and git rm
		return c.wrote && !same(c.fork, c.Base) || c.Doubted && c.head.Exists || c.wentWithGit && c.added && c.index.Exists || c.wasStaged
	}
	// The index has been given a text by git, or by git add.
	isNow := func(text Text) bool {
		return !same(text, c.Base) && (same(text, c.Now) || same(text, c.index) && !same(text, c.left) && !same(text, c.head))
	}
	switch {
	case isNow(c.left), slices.ContainsFunc(c.older, isNow):
		return true
	case c.wrote && c.goesToward(c.fork), c.near && c.mayBeFrom(c.left, nearlyAll), c.near && c.left.Exists && !c.Base.Exists:
		return true
	case c.Doubted && c.dropsFrom(c.head):
		return true
	case c.near && c.brought == nil && slices.ContainsFunc(c.older, func(old Text) bool { return c.mayBeFrom(old, most) }):
		return true
	}
	return slices.ContainsFunc(c.others, func(other Text) bool {
		return (isNow(other) || c.gainsFrom(other) && !c.keepsWhatLacks(other)) && c.shares(other, func(change lines.Change) bool { return !change.Added })
	})
}

// fromStaged reports whether the file may have been made from a text that has only a part of the base's changes, as after git add -p.
// An edit that is then staged leaves the same texts, but there the file is the older.
func (c *comparison) fromStaged(q *Inquiry, staged Text) bool {
	switch {
	case !c.near || !c.Now.Exists || !staged.Exists:
		return false
	case !c.left.Exists && len(staged.Bytes) == 0: // as after git add -N
		return c.mayBeFrom(staged, nearlyAll)
	case !c.undoesToward(c.left, nearlyAll):
		return false
	}
	if stored := q.storedAt(staged, c.BirthOf); c.Born != 0 && stored != c.Born { // a packed text may be of any age
		return stored < c.Born && (same(staged, c.Now) || c.mayBeFrom(staged, nearlyAll))
	}
	// The times cannot tell, so it is doubted if all that it does is to go back.
	back := lines.Set{}.Add(lines.Changes(c.Base.Bytes, c.left.Bytes))
	return same(staged, c.Now) && !slices.ContainsFunc(c.changes, func(change lines.Change) bool { return !back.Has(change) })
}

// shares reports whether the file and another text differ from the base by the same change, of some kind.
func (c *comparison) shares(other Text, kind func(lines.Change) bool) bool {
	theirs := lines.Set{}.Add(lines.Changes(c.Base.Bytes, other.Bytes))
	return slices.ContainsFunc(c.changes, func(change lines.Change) bool { return kind(change) && theirs.Has(change) })
}

// goesToward reports whether the file has undone any of what made the base of another text.
func (c *comparison) goesToward(other Text) bool {
	return other.Exists && !c.Base.Exists || c.shares(other, func(lines.Change) bool { return true })
}

// mayBeFrom reports whether the file can be another text with edits, which would undo some of the base.
func (c *comparison) mayBeFrom(other Text, share float64) bool {
	return c.undoesToward(other, share) && !c.keepsWhatLacks(other)
}

// undoesToward reports whether the file has undone some of what made the base of another text.
// A line of the base is not undone if the file has more than some share of its words in its place.
func (c *comparison) undoesToward(other Text, share float64) bool {
	theirs := lines.Changes(c.Base.Bytes, other.Bytes)
	shared := lines.Set{}.Add(theirs)
	rewords := func(added, line lines.Change) bool {
		share := share
		if slices.ContainsFunc(theirs, func(back lines.Change) bool { return back.Keeps(line) > most }) { // the line is git's, reworded
			share = most
		}
		return !line.Added && added.Keeps(line) > share && !slices.ContainsFunc(theirs, func(back lines.Change) bool { return back.Keeps(line) > added.Keeps(line) || back.Keeps(line) == 1 })
	}
	undoes := func(change lines.Change) bool {
		if !change.Added {
			return shared.Has(change) && !slices.ContainsFunc(c.changes, func(added lines.Change) bool { return rewords(added, change) })
		}
		// The edit may have been of the very line that came back.
		return shared.Has(change) || slices.ContainsFunc(theirs, func(back lines.Change) bool { return back.Added && change.Keeps(back) >= most }) &&
			!slices.ContainsFunc(c.changes, func(line lines.Change) bool { return rewords(change, line) })
	}
	return other.Exists && slices.ContainsFunc(c.changes, undoes)
}

// The shares of a line's words that are asked for. HEAD's text is the one that git puts back most often, so a line that it lacks altogether must keep all.
const most, nearlyAll = 0.5, 0.99

// keepsWhatLacks reports whether the file has a line of the base that another text lacks. Nobody would have typed that again.
func (c *comparison) keepsWhatLacks(other Text) bool {
	_, now := lines.Bare(c.Now.Bytes)
	_, theirs := lines.Bare(other.Bytes)
	base, _ := lines.Bare(c.Base.Bytes)
	if len(theirs) > 0 && !slices.ContainsFunc(base, func(line string) bool { return theirs[line] > 0 }) { // a filter may have changed every line
		return false
	}
	return slices.ContainsFunc(lines.Changes(other.Bytes, c.Base.Bytes), func(change lines.Change) bool {
		return change.Added && change.Unique && now[change.Line] > 0
	})
}

// gainsFrom reports whether the file has a new line that another text has, and that no pull accounts for.
func (c *comparison) gainsFrom(other Text) bool {
	_, theirs := lines.Bare(other.Bytes)
	var pulled map[string]int
	if c.brought != nil && slices.ContainsFunc(c.others, other.Like) {
		_, pulled = lines.Bare(c.brought.Bytes)
	}
	return slices.ContainsFunc(c.changes, func(change lines.Change) bool {
		return change.Added && change.Unique && theirs[change.Line] > 0 && pulled[change.Line] == 0
	})
}

// dropsFrom reports whether the file lacks a line that both the base and another text have.
func (c *comparison) dropsFrom(other Text) bool {
	theirs := lines.Set{}.Add(lines.Changes(c.Base.Bytes, other.Bytes))
	return slices.ContainsFunc(c.changes, func(change lines.Change) bool { return !change.Added && !theirs.Has(change) })
}
