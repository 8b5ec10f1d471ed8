package grep

import (
	"errors"
	"testing"

	"readgate"
	"readgate/internal/base/pure"
)

func TestAPanicInASearchIsItsError(t *testing.T) {
	s, _ := Prepare("", Query{Text: "a"})
	s.pattern = func() (*pattern, error) { panic("planted") }
	_, err := s.Find(readgate.Document{Exists: true, Content: []byte("a")}, func() error { return nil })
	if !errors.Is(err, pure.ErrPanicked) || !errors.Is(s.Compile(), pure.ErrPanicked) {
		t.Errorf("it got %v", err)
	}
}
