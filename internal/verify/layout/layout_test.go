// Package layout has the checks of the code's shape that the linter cannot make.
package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

// maxMethods is the most that a type of the product may have. Small files do not make a small type.
const maxMethods = 70

// oversized has the types that are over that limit already. Their numbers may fall, and never rise.
var oversized = map[string]int{
	"replica.replica":        184,
	"replica.Store":          178,
	"core/session.State":     168,
	"gateway.Gateway":        144,
	"consensus.Peer":         118,
	"server/edge.Exchange":   87,
	"node.Node":              73,
	"core/judge.trial":       73,
	"server/operator.routes": 72,
}

// methodsByType counts the methods that each type declares, by its folder beneath internal and its name.
func methodsByType(t *testing.T) map[string]int {
	root, counts := os.DirFS("../.."), map[string]int{}
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if name == "verify" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declared := range file.Decls {
			if f, ok := declared.(*ast.FuncDecl); ok && f.Recv != nil {
				counts[path.Dir(name)+"."+firstName(f.Recv.List[0].Type)]++
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return counts
}

// firstName returns that of a receiver's type, without its star or its type parameters.
func firstName(receiver ast.Expr) string {
	for node := range ast.Preorder(receiver) {
		if name, ok := node.(*ast.Ident); ok {
			return name.Name
		}
	}
	return ""
}

func TestLargeTypesGainNoMethods(t *testing.T) {
	counts := methodsByType(t)
	for name, count := range counts {
		if limit := max(maxMethods, oversized[name]); count > limit {
			t.Errorf("%s has %d methods, and may have %d: give the new work a type of its own, or a function", name, count, limit)
		}
	}
	for name := range oversized {
		if counts[name] <= maxMethods {
			t.Errorf("%s has %d methods, so take it off the list", name, counts[name])
		}
	}
}
