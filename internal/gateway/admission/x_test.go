package admission_test

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestX(t *testing.T) {
	for name, c := range map[string]func(*fleet){
		"a": func(f *fleet) {},
		"b": func(f *fleet) { f.link = 3 * time.Millisecond },
		"c": func(f *fleet) { f.link = 100 * time.Millisecond },
		"d": func(f *fleet) { f.nodes = 24 },
		"e": func(f *fleet) { f.think = 20 * time.Millisecond; f.shards = 40000 },
	} {
		for _, load := range []float64{2, 5} {
			t.Run(fmt.Sprint(name, load), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					f := fleet{reads: 7, think: 500 * time.Millisecond, link: 30 * time.Millisecond, nodes: 6, large: true, named: true, agents: 30000, shards: 100000}
					c(&f)
					w := newWorld(f)
					out := ""
					show := func(l float64, s int) {
						p := w.run(l, time.Duration(s)*time.Second)
						out += fmt.Sprintf("%s %.1f %v", t.Name(), l, p)
						for _, n := range w.nodes[:4] {
							out += fmt.Sprint(" ", n.Load().RoomBytes>>10)
						}
						out += "\n"
					}
					w.run(.06, 2*time.Second)
					w.run(.3, 2*time.Second)
					show(.6, 4)
					show(load, 5)
					show(load, 5)
					show(load, 10)
					show(load, 10)
					show(.6, 10)
					show(.6, 3)
					fmt.Fprintln(os.Stdout, out)
				})
			})
		}
	}
}
