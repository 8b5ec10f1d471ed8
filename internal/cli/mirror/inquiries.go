package mirror

import (
	"context"

	"readgate/internal/cli/worktree"
)

// inquiries ask git about the files of some jobs together.
type inquiries struct {
	jobs []*job
	open map[inquiryKey]*worktree.Inquiry
}

type inquiryKey struct {
	view *worktree.View
	mark worktree.Mark
}

// since returns the inquiry for a job's file, and fills in what is known of that.
func (i *inquiries) since(ctx context.Context, j *job, mark worktree.Mark, f *worktree.File) (*worktree.Inquiry, error) {
	const mostOpen = 8 // each may have a process
	now, err := j.checkout.look(ctx)
	if err != nil {
		return nil, err
	}
	f.Name, f.Now, f.Born, f.BirthOf = j.checkout.inGit(j.name), j.file.inGit(), j.file.born, birthOf
	f.Kept = j.file.born != 0 && j.file.born == j.entry.born
	key := inquiryKey{now, mark}
	if i.open[key] == nil {
		if i.open == nil || len(i.open) == mostOpen {
			i.close()
		}
		var names []string
		for _, other := range i.jobs {
			if other.checkout == j.checkout {
				names = append(names, j.checkout.inGit(other.name))
			}
		}
		i.open[key] = now.Since(mark, names)
	}
	return i.open[key], nil
}

// origin says where the change of a job's file has come from.
func (i *inquiries) origin(ctx context.Context, j *job, mark worktree.Mark, f worktree.File) (worktree.Origin, error) {
	if j.checkout == nil {
		return worktree.Origin{Text: j.file.inGit()}, nil
	}
	q, err := i.since(ctx, j, mark, &f)
	if err != nil {
		return worktree.Origin{}, err
	}
	return q.Origin(ctx, f)
}

// committed reports whether some of the change of a job's file may be in other clones.
func (i *inquiries) committed(ctx context.Context, j *job, mark worktree.Mark, base text) (bool, error) {
	if j.checkout == nil {
		return false, nil
	}
	f := worktree.File{Base: base.inGit()}
	q, err := i.since(ctx, j, mark, &f)
	if err != nil {
		return false, err
	}
	return q.Committed(ctx, f)
}

func (i *inquiries) close() {
	for _, q := range i.open {
		q.Close()
	}
	i.open = map[inquiryKey]*worktree.Inquiry{}
}

func (t text) inGit() worktree.Text { return worktree.Text{Exists: t.sum != absent, Bytes: t.bytes} }

func fromGit(t worktree.Text) text {
	if !t.Exists {
		return text{}
	}
	return textOf(t.Bytes)
}
