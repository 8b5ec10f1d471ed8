package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestEveryProbeAndPlantStillFitsTheCode(t *testing.T) {
	s := newSources(t.Context())
	if err := s.activate(slices.AppendSeq(slices.Clone(probes), maps.Keys(plants))); err != nil {
		t.Fatal(err)
	}
	overlay, err := s.writeOverlay(t.TempDir())
	if err == nil {
		_, err = goTool(t.Context(), "build", "-overlay", overlay, worldPackage)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhatAMarkerBecomes(t *testing.T) {
	for _, c := range []struct{ marker, statement, want string }{
		{"probe x", "f()", `println("reached: x");//sim:probe x`},
		{"plant x insert n++", "f()", "n++;//sim:plant"},
		{"plant x skip", "f()", "if !(true) {f()}"},
		{"plant x skip if n > 0", "f()", "if !(n > 0) {f()}"},
		{"plant x true", "if v := f(); a || b { g() }", "if v := f(); (true||(a || b)) {"},
		{"plant x false 1 3", "return n, a && b && c", "n, (false&&(a)) && b && (false&&(c))"},
		{"plant x true", "g := func() bool { return a }", "return (true||(a))"},
		{"plant x true 3", "for a && b {}", "no operand 3"},
		{"plant x true", "f()", "has no condition"},
		{"plant x skip", "", "no statement follows"},
		{"plant x flip", "f()", "its action is not"},
		{"plan x skip", "f()", "neither"},
	} {
		text := "package p\nfunc _() {\nif ok {\n" + markerPrefix + c.marker + "\n" + c.statement + "\n}\nlast()\n}\n"
		markers, err := findMarkers("p.go", text)
		got := expand(text, markers, []string{"x"})
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q in it", c.marker, got, c.want)
		}
	}
}

func TestALostOrUnlistedMarkerIsAnError(t *testing.T) {
	probe, plant := marker{name: "probe", probe: true}, marker{name: "plant"}
	for name, found := range map[string][]marker{
		"sound":          {probe, plant, plant},
		"lost probe":     {plant, plant},
		"half a plant":   {probe, plant},
		"unlisted probe": {probe, plant, plant, {name: "other", probe: true}},
		"unlisted plant": {probe, plant, plant, {name: "other"}},
	} {
		err := account(found, []string{"probe"}, map[string]int{"plant": 2})
		if (err == nil) != (name == "sound") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
