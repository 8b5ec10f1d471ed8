package main

import "testing"

func TestTheEditsFit(t *testing.T) {
	if _, err := writeOverlay(t.TempDir()); err != nil {
		t.Fatal(err)
	}
}
