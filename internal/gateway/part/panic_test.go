package part

import (
	"testing"

	"readgate/internal/base/pure"
)

func TestAPanicLeavesNoFalseFindings(t *testing.T) {
	text := newText([]byte(`{"a": 1}`))
	broken := *text
	broken.start = 1000
	if pure.Do(func() { broken.Ask("pointer=/a") }) == nil {
		t.Fatal("it did not panic")
	}
	if answer := text.Ask("pointer=/a"); string(answer.Text) != "1" {
		t.Errorf("the next answer is %+v", answer)
	}
}
