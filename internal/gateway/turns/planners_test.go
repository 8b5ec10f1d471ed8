package turns_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
)

const (
	planThink = 150 * time.Millisecond
	// guardCycle is the time from one guard of a planner's input to the next, with some
	// slack. A shard is guarded for a twentieth of the time at most.
	guardCycle = 25 * planThink
)

// A planning is a scene in which planners read an input that keeps changing, and write one plan.
type planning struct {
	planners int
	// reads are the shards that a planner reads, in its order.
	reads []string
	// every is the time between changes of the input.
	every time.Duration
	// rivals write the plan without reading the input.
	rivals int
	length time.Duration
}

// run plays the scene. It returns each planner's accepts, and the input's.
func (p planning) run(t *testing.T) (planned []int, changes int) {
	planned = make([]int, p.planners)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		var over atomic.Bool
		w.agents.Go(func() {
			for !over.Load() {
				time.Sleep(p.every)
				w.overwrite("input")
				changes++
			}
		})
		w.writers("rival", p.rivals, think, p.length, thePlan)
		for i := range planned {
			w.agents.Go(func() {
				time.Sleep(time.Duration(rand.New(rand.NewPCG(2, uint64(i))).Int64N(int64(planThink))))
				for !over.Load() {
					session := fmt.Sprint("planner", i, ".", planned[i])
					for _, shard := range p.reads {
						w.read(session, shard)
					}
					time.Sleep(planThink)
					if over.Load() {
						return
					}
					if verdict, _ := w.commit(session, "plan"); verdict == readgate.Accepted {
						planned[i]++
					}
				}
			})
		}
		time.Sleep(p.length)
		over.Store(true)
		w.agents.Wait()
	})
	t.Logf("%+v: the planners landed %v, and the input changed %d times", p, planned, changes)
	return planned, changes
}

func sum(counts []int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

func TestMorePlannersLandAtLeastHalfOfWhatFourDo(t *testing.T) {
	for _, reads := range [][]string{{"input", "plan"}, {"plan", "input"}} {
		for _, every := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(reads[0], " first, a change every ", every), func(t *testing.T) {
				t.Parallel()
				scene := planning{planners: 4, reads: reads, every: every, length: 25 * time.Second}
				four, undisturbed := scene.run(t)
				if sum(four) < int(scene.length/guardCycle) {
					t.Errorf("four planners landed %d commits", sum(four))
				}
				for _, scene.planners = range []int{16, 48} {
					more, changes := scene.run(t)
					if 2*sum(more) < sum(four) {
						t.Errorf("%d planners landed %d commits, and four landed %d", scene.planners, sum(more), sum(four))
					}
					if changes < undisturbed*9/10 {
						t.Errorf("the input changed %d times beside %d planners, and %d times beside four", changes, scene.planners, undisturbed)
					}
				}
			})
		}
	}
}

func TestEveryPlannerLandsWithinARoundOfGuards(t *testing.T) {
	for _, scene := range []planning{{planners: 4}, {planners: 16}, {planners: 4, rivals: 20}} {
		t.Run(fmt.Sprint(scene.planners, " planners and ", scene.rivals, " rivals"), func(t *testing.T) {
			t.Parallel()
			scene.reads, scene.every = []string{"input", "plan"}, 100*time.Millisecond
			scene.length = 15*time.Second + time.Duration(scene.planners)*guardCycle
			planned, _ := scene.run(t)
			for i, accepts := range planned {
				if accepts == 0 {
					t.Errorf("planner %d landed nothing in %v", i, scene.length)
				}
			}
		})
	}
}
