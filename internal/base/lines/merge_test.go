package lines

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTwoMonthsOfABudgetMerge(t *testing.T) {
	budget := func(changes map[int]string) []byte {
		months := slices.Repeat([]string{"- 1000\n"}, 12)
		for month, amount := range changes {
			months[month] = amount
		}
		return []byte("monthly:\n" + strings.Join(months, "") + "owner: finance\n")
	}
	for i := range 12 {
		for j := range 12 {
			got, ok := Merge(budget(nil), budget(map[int]string{i: "- 500\n"}), budget(map[int]string{j: "- 700\n"}))
			if apart := max(i-j, j-i) > 1; ok != apart || ok && !slices.Equal(got, budget(map[int]string{i: "- 500\n", j: "- 700\n"})) {
				t.Errorf("months %d and %d gave %v and %q", i, j, ok, got)
			}
		}
	}
}

// The texts have runs of equal lines, repeated blocks, blank lines, and sometimes no last line end.
func TestAMergeIsGitsOrAConflict(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	cases := 4000
	if testing.Short() {
		cases = 500
	}
	random, dir, fresh := rand.New(rand.NewPCG(5, 6)), t.TempDir(), 0
	byGit, byBoth := 0, 0
	for range cases {
		kinds, unique := 1+random.IntN(4), random.IntN(10)
		some := func(n int) (lines []string) {
			for range n {
				if fresh++; random.IntN(10) < unique {
					lines = append(lines, fmt.Sprintln("line", fresh))
				} else {
					lines = append(lines, []string{"same\n", "\n", "}\n", "- TBD\n"}[random.IntN(kinds)])
				}
			}
			return lines
		}
		change := func(lines []string) []string {
			lines = slices.Clone(lines)
			for range 1 + random.IntN(2) {
				at := random.IntN(len(lines) + 1)
				added := some(random.IntN(3))
				if fresh++; random.IntN(2) == 0 {
					added = append(added, fmt.Sprintln("new", fresh))
				}
				lines = slices.Replace(lines, at, min(at+random.IntN(3), len(lines)), added...)
			}
			return lines
		}
		base := some(random.IntN(40))
		ours, theirs := change(base), change(base)
		if random.IntN(8) == 0 {
			theirs = change(ours)
		}
		var texts [3][]byte
		cut := random.IntN(24)
		for i, lines := range [][]string{ours, base, theirs} {
			if texts[i] = []byte(strings.Join(lines, "")); cut == i || cut == 3 {
				texts[i] = []byte(strings.TrimSuffix(string(texts[i]), "\n"))
			}
			if err := os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), texts[i], 0o600); err != nil {
				t.Fatal(err)
			}
		}
		git := exec.Command("git", "merge-file", "-p", "0", "1", "2")
		git.Dir = dir
		want, conflict := git.Output()
		got, ok := Merge(texts[1], texts[0], texts[2])
		if conflict == nil {
			byGit++
		}
		if ok {
			if byBoth++; conflict != nil || !slices.Equal(got, want) {
				t.Errorf("base %q\nours %q\ntheirs %q\ngot %q\ngit %q", texts[1], texts[0], texts[2], got, want)
			}
		}
	}
	if t.Logf("git merged %d of %d, and Merge %d", byGit, cases, byBoth); byBoth < byGit*2/3 || byGit < cases/3 {
		t.Error("too few were merged")
	}
}

func TestALargeTextWithManyBlankLinesMerges(t *testing.T) {
	var base strings.Builder
	for i := range MaxMerged/2 - 1 {
		fmt.Fprintf(&base, "<%d>\n\n", i)
	}
	ours, theirs := strings.NewReplacer("<3>", "first", "<9990>", "last"), strings.NewReplacer("<5000>", "middle")
	got, ok := Merge([]byte(base.String()), []byte(ours.Replace(base.String())), []byte(theirs.Replace(base.String())))
	if !ok || string(got) != ours.Replace(theirs.Replace(base.String())) {
		t.Errorf("it was not merged rightly: %v", ok)
	}
}

func TestAChangeIsKnownAgain(t *testing.T) {
	const tasks = "T1\nopen\nT2\nopen\n"
	made := Set{}.Add(Changes([]byte(tasks), []byte("T1\ndone\nT2\nopen\nT3\n")))
	for text, want := range map[string]bool{"T3\r\n" + tasks: true, "T1\nT2\nopen\n": true, "T1\nopen\nT2\n": false, tasks + "T4\n": false} {
		if changes := Changes([]byte(tasks), []byte(text)); len(changes) != 1 || made.Has(changes[0]) != want {
			t.Errorf("%q has the changes %+v", text, changes)
		}
	}
}
