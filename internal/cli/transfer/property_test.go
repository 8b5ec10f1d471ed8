package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/operator"
)

// randomPast has a cluster live beside its followers, and returns whole backups of it after each step.
func randomPast(t *testing.T, rng *rand.Rand) (place *continuous.Place, states []transfer.Contents) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	stops := []func(){s.follow(place, time.Hour)}
	for step := range 24 {
		switch shard, session := fmt.Sprint("shard", rng.IntN(3)), fmt.Sprint("agent", step); rng.IntN(10) {
		case 0, 1:
			s.want("", "-", "PATCH", operator.SettingsPath, fmt.Sprintf(`{"observe": "%t", "key-retention": "%dh"}`, rng.IntN(2) == 0, 2+step))
		case 2:
			s.addBase(place)
		case 3:
			stops = append(stops, s.follow(place, time.Hour))
		case 4:
			stops[rng.IntN(len(stops))]()
		case 5:
			s.writer(session)
		case 6:
			s.do(session, "GET", shard, "")
			s.want("", session, "DELETE", shard, "")
		default:
			s.do(session, "GET", shard, "")
			s.want("", session, "PUT", shard, strings.Repeat("a line of the text\n", 300+step))
		}
		_, state := s.backup()
		states = append(states, state)
	}
	for _, stop := range append(stops, s.follow(place, time.Hour)) {
		stop()
	}
	return place, states
}

func TestAnyPositionIsRestoredAsItWasOrRefusedWhateverObjectFails(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			place, states := randomPast(t, rng)
			// check wants every state up to a position, and takes a refusal for any later one.
			check := func(place *continuous.Place, fault string, whole readgate.Position) {
				for _, want := range states {
					got, err := place.Verify(t.Context(), continuous.Moment{Position: want.Position}, quiet{})
					said := fault != "" && len(got.Doubts) > 0 && got.Settings[cluster.Observe] == "false"
					if right := maps.Equal(got.Fingerprints, want.Fingerprints) && (said || maps.Equal(got.Settings, want.Settings)); err == nil && !right || err != nil && want.Position <= whole {
						t.Fatalf("with the fault %q, position %d is %+v, %v; want %+v", fault, want.Position, got, err, want)
					}
				}
			}
			check(place, "", states[len(states)-1].Position)
			all := files(place, "*")
			for _, file := range append(files(place, "bases"), all[rng.IntN(len(all))], all[rng.IntN(len(all))], all[rng.IntN(len(all))], all[rng.IntN(len(all))]) {
				var through, after readgate.Position
				_, err := fmt.Sscanf(filepath.Base(file), "%d-%d", &through, &after)
				sound, failure := os.ReadFile(file)
				must(t, errors.Join(err, failure))
				faulty, kind := *place, rng.IntN(5)
				switch at := rng.IntN(len(sound)); kind {
				case 0:
					must(t, os.Remove(file))
				case 1:
					must(t, os.Truncate(file, int64(at)))
				case 2:
					must(t, os.WriteFile(file, slices.Concat(sound[:at], []byte{^sound[at]}, sound[at+1:]), 0o600))
				case 3:
					must(t, makeUnreadable(file))
				default: // the store has given up on a download that stalls
					faulty.Store = faultyStore{Store: place.Store, opening: func(_ context.Context, name string) error {
						if strings.HasSuffix(file, name) {
							return os.ErrDeadlineExceeded
						}
						return nil
					}}
				}
				check(&faulty, fmt.Sprint(kind, " in ", file), after)
				must(t, errors.Join(os.RemoveAll(file), os.WriteFile(file, sound, 0o600)))
			}

			want, s := states[rng.IntN(len(states))], standby(t, place)
			_, err := place.Restore(t.Context(), continuous.Moment{Position: want.Position}, s.admin, false, quiet{}) // which reads the shards back
			must(t, err)
			equal(t, "the restored settings", fmt.Sprint(s.settings()), fmt.Sprint(want.Settings))
		})
	}
}

func TestNoKeyThatWasAnsweredBeforeTheRestoredCommitRunsAgain(t *testing.T) {
	const agents, rounds = 6, 60
	old, place := newSite(t, nodetest.Options{Nodes: 3}), newPlace(t)
	old.note("unread", "so a write of it is rejected")
	stop := old.follow(place, time.Hour)
	send := func(s *site, agent, round int) answer {
		shard := []string{"unread", fmt.Sprint("new", agent, "-", round)}[round%2]
		return s.do(fmt.Sprint("agent", agent), "PUT", shard, "text", fmt.Sprint("Idempotency-Key: key", round))
	}
	var answers [agents][rounds]answer
	var load sync.WaitGroup
	for agent := range agents {
		load.Go(func() {
			for round := range rounds {
				if answers[agent][round] = send(old, agent, round); agent == 0 && round == rounds/4 {
					old.addBase(place)
				}
			}
		})
	}
	load.Wait()
	stop()
	for _, at := range []readgate.Position{answers[1][rounds/2+1].version, 0} {
		s := standby(t, place)
		restored, err := place.Restore(t.Context(), continuous.Moment{Position: at}, s.admin, false, quiet{})
		must(t, err)
		s.want("", "-", "DELETE", operator.QuarantinePath, "")
		for agent := range agents {
			for round, first := range answers[agent] {
				equal(t, "the first answer", first.code, []readgate.Code{readgate.UnreadTarget.Code(), ""}[round%2])
				if answers[agent][round|1].version <= restored.Position { // a rejection has its place before its agent's next commit
					equal(t, fmt.Sprint("the answer to key ", round, " of agent ", agent), send(s, agent, round).code, readgate.KeyExpired)
				}
			}
		}
	}
}
