package mirror

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"readgate/internal/cli/worktree"
)

// A withholding is why a new file is not sent. The state stores these numbers.
type withholding byte

const (
	notWithheld withholding = iota
	ignoredNow
	// ignoredBefore is for one whose rule git has taken away, as by a change to a branch that lacks it.
	ignoredBefore
)

// findIgnored sets pass.ignored, for the files that have no base.
func (p *pass) findIgnored(ctx context.Context, names []string) (err error) {
	if p.ignored, err = p.git.ignored(ctx, names); err != nil {
		return err
	}
	next := map[string]withholding{}
	if p.folders[""] { // those that are not among the names have gone
		for name := range p.state.withheld {
			next[name] = notWithheld
		}
	}
	var lost, fresh []string
	for _, name := range names {
		before := p.state.withheld[name]
		if p.ignored[name] {
			if next[name] = ignoredNow; before == notWithheld && p.versions[name] == 0 {
				fresh = append(fresh, name)
			}
			continue
		} else if before == notWithheld {
			continue
		}
		next[name] = notWithheld
		c, err := p.git.of(ctx, path.Dir(name))
		if err != nil {
			return err
		} else if c == nil || before == ignoredNow && c.first.Like(p.state.Marks[c.key]) { // a person has changed the rule
			continue
		}
		if status, err := c.first.Status(ctx, c.inGit(name)); err != nil {
			return err
		} else if status == worktree.Untracked {
			if next[name], p.ignored[name] = ignoredBefore, true; before == ignoredNow {
				lost = append(lost, name)
			}
		}
	}
	if len(fresh) > 0 && !p.watched { // a build would have it said again and again
		p.report(Event{Kind: Notice, Why: fmt.Sprintf("New files that git ignores are not sent, such as %q.", fresh[0])})
	}
	if len(lost) > 0 {
		p.report(Event{Kind: Notice, Why: fmt.Sprintf("Since a git command, git no longer ignores some files, such as %q. Each is sent only once you git add it.", lost[0])})
	}
	return p.state.withhold(next)
}

// ignored returns those of some files that their checkouts ignore, or whose checkouts the outer ones ignore.
func (g *checkouts) ignored(ctx context.Context, names []string) (map[string]bool, error) {
	asked := map[*checkout]map[string][]string{} // has the files that each answer is about
	for _, name := range names {
		c, err := g.of(ctx, path.Dir(name))
		if err != nil {
			return nil, err
		}
		if c == nil || !g.disk.isPlain(name) { // git refuses to be asked
			continue
		}
		for about := name; c != nil; about, c = strings.TrimSuffix(c.key, "/"), c.outer {
			if asked[c] == nil {
				asked[c] = map[string][]string{}
			}
			about = strings.TrimPrefix(about, c.key)
			asked[c][about] = append(asked[c][about], name)
		}
	}
	ignored := map[string]bool{}
	for c, files := range asked {
		found, err := c.first.Ignored(ctx, c.above, slices.Collect(maps.Keys(files)))
		if err != nil {
			return nil, err
		}
		for _, about := range found {
			for _, name := range files[about] {
				ignored[name] = true
			}
		}
	}
	return ignored, nil
}
