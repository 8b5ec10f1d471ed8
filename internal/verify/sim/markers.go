package main

// A marker is a comment, on a line of its own inside a function, that the simulation's build
// turns into code. It costs the product nothing, and it moves with the statement after it.
//
//	//sim:probe NAME                 counts how often this line is reached
//	//sim:plant NAME skip            leaves out the next statement
//	//sim:plant NAME skip if COND    does so only when COND holds
//	//sim:plant NAME true            forces the next statement's condition; or false
//	//sim:plant NAME true 2 3        forces only these operands of its && or ||, counted from 1
//	//sim:plant NAME insert STMT     runs STMT here
//
// A statement's condition is that of an if or a for, or the last value that it returns or assigns.
// Only COND and STMT name anything, so only they need care when something is renamed.
//
// probes.go and plants.go list the names. The lists are what makes a lost marker an error.

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strconv"
	"strings"
)

const markerPrefix = "//sim:"

// A marker only ever adds text, so that several can apply to one statement.
type marker struct {
	name       string
	probe      bool
	insertions []insertion
}

type insertion struct {
	offset int
	text   string
}

// activate puts the markers with the given names into effect. It fails if any marker in the
// module, named or not, is lost, unknown or out of place.
func (s *sources) activate(names []string) error {
	list, err := goTool(s.ctx, "list", "-deps", "-f",
		"{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}{{end}}", worldPackage)
	if err != nil {
		return err
	}
	var all []marker
	for path := range strings.SplitSeq(strings.TrimSpace(list), "\n") {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		markers, err := findMarkers(path, string(text))
		if err != nil {
			return err
		}
		all = append(all, markers...)
		if edited := expand(string(text), markers, names); edited != string(text) {
			s.text[path], s.edited[path] = edited, true
		}
	}
	return account(all, probes, plants)
}

// account compares the markers that were found with those that are listed.
func account(found []marker, probes []string, plants map[string]int) (err error) {
	count := map[string]int{}
	for _, m := range found {
		count[m.name]++
		switch {
		case m.probe && !slices.Contains(probes, m.name):
			err = errors.Join(err, fmt.Errorf("probes.go does not list the probe %q", m.name))
		case !m.probe && plants[m.name] == 0:
			err = errors.Join(err, fmt.Errorf("plants.go does not list the plant %q", m.name))
		}
	}
	for _, name := range probes {
		if count[name] == 0 {
			err = errors.Join(err, fmt.Errorf("the marker %sprobe %s is lost", markerPrefix, name))
		}
	}
	for name, want := range plants {
		if count[name] != want {
			err = errors.Join(err, fmt.Errorf("%splant %s occurs %d times, and plants.go expects %d", markerPrefix, name, count[name], want))
		}
	}
	return err
}

// expand returns a file's text with the named markers in effect. Every line keeps its number.
func expand(text string, markers []marker, names []string) string {
	var insertions []insertion
	for _, m := range markers {
		if slices.Contains(names, m.name) {
			insertions = append(insertions, m.insertions...)
		}
	}
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
	for _, in := range slices.Backward(insertions) {
		text = text[:in.offset] + in.text + text[in.offset:]
	}
	return text
}

func findMarkers(path, text string) (markers []marker, err error) {
	if !strings.Contains(text, markerPrefix) {
		return nil, nil
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, text, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if !strings.HasPrefix(comment.Text, markerPrefix) {
				continue
			}
			m, err := parseMarker(file, comment)
			if err != nil {
				return nil, fmt.Errorf("%v: %s: %w", files.Position(comment.Pos()), comment.Text, err)
			}
			markers = append(markers, m)
		}
	}
	return markers, nil
}

func parseMarker(file *ast.File, comment *ast.Comment) (marker, error) {
	at := func(pos token.Pos, text string) insertion { return insertion{int(pos - file.FileStart), text} }
	kind, rest, _ := strings.Cut(strings.TrimPrefix(comment.Text, markerPrefix), " ")
	if kind == "probe" {
		return marker{rest, true, []insertion{at(comment.Pos(), fmt.Sprintf("println(%q);", reachedPrefix+rest))}}, nil
	}
	name, rest, _ := strings.Cut(rest, " ")
	action, argument, _ := strings.Cut(rest, " ")
	m, next := marker{name: name}, statementAfter(file, comment.End())
	switch {
	case kind != "plant":
		return m, errors.New("it is neither a probe nor a plant")
	case action == "insert":
		m.insertions = []insertion{at(comment.Pos(), argument+";")}
	case next == nil:
		return m, errors.New("no statement follows it in its block")
	case action == "skip":
		condition := cmp.Or(strings.TrimPrefix(argument, "if "), "true")
		m.insertions = []insertion{at(next.Pos(), "if !("+condition+") {"), at(next.End(), "}")}
	case action == "true" || action == "false":
		forced, err := selectOperands(conditionOf(next), strings.Fields(argument))
		if err != nil {
			return m, err
		}
		// The expression stays, unevaluated, so that its variables are still used.
		operator := map[string]string{"true": "||", "false": "&&"}[action]
		for _, e := range forced {
			m.insertions = append(m.insertions, at(e.Pos(), "("+action+operator+"("), at(e.End(), "))"))
		}
	default:
		return m, errors.New("its action is not skip, true, false or insert")
	}
	return m, nil
}

// statementAfter returns the first statement after pos, or nil if a block ends before it.
func statementAfter(file *ast.File, pos token.Pos) ast.Stmt {
	blockEnd := file.FileStart
	for node := range ast.Preorder(file) {
		if block, ok := node.(*ast.BlockStmt); ok && block.Pos() < pos && pos < block.End() {
			blockEnd = block.End()
		}
		if statement, ok := node.(ast.Stmt); ok && pos < statement.Pos() && statement.End() < blockEnd {
			return statement
		}
	}
	return nil
}

// conditionOf returns nil if the statement has no condition.
func conditionOf(statement ast.Stmt) (condition ast.Expr) {
	var values []ast.Expr
	switch s := statement.(type) {
	case *ast.IfStmt:
		return s.Cond
	case *ast.ForStmt:
		return s.Cond
	case *ast.ReturnStmt:
		values = s.Results
	case *ast.AssignStmt:
		values = s.Rhs
	}
	if len(values) == 0 {
		return nil
	}
	condition = values[len(values)-1]
	if function, ok := condition.(*ast.FuncLit); ok && len(function.Body.List) == 1 {
		return conditionOf(function.Body.List[0])
	}
	return condition
}

// selectOperands returns the numbered operands of a condition, or all of it if there are no numbers.
func selectOperands(condition ast.Expr, numbers []string) (selected []ast.Expr, err error) {
	if condition == nil {
		return nil, errors.New("the next statement has no condition")
	}
	if len(numbers) == 0 {
		return []ast.Expr{condition}, nil
	}
	all := operands(condition)
	for _, number := range numbers {
		n, err := strconv.Atoi(number)
		if err != nil || n < 1 || n > len(all) {
			return nil, fmt.Errorf("the condition has no operand %s", number)
		}
		selected = append(selected, all[n-1])
	}
	return selected, nil
}

func operands(e ast.Expr) []ast.Expr {
	if b, ok := e.(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
		return append(operands(b.X), operands(b.Y)...)
	}
	return []ast.Expr{e}
}
