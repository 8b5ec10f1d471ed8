package monitor

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"context"
	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// A candidate is a rule put in front of a real cluster. It sees every node's requests,
// which is the best case for it.
type candidate struct {
	*watched
	rule string

	mu      sync.Mutex
	sent    map[int]readgate.Position // by connection
	unspent bool                      // the session has fetched since its last write
	content string                    // of its last write
	turn    chan struct{}
}

func (c *candidate) name(conn int) string {
	if c.rule == "own names" {
		return fmt.Sprint("team-", conn)
	}
	return "team"
}

func (c *candidate) fetch(conn int) (n int) {
	if c.rule == "hold fetches" {
		select {
		case c.turn <- struct{}{}:
		case <-time.After(3 * time.Second):
		}
	}
	c.serve(conn%3, c.name(conn), httpapi.Event{Kind: httpapi.KindRead}, func(ctx context.Context, caller *api.Caller) *api.Problem {
		doc, p := caller.Read(ctx, "counter", false)
		n, _ = strconv.Atoi(string(doc.Content))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.sent[conn], c.unspent = doc.Version, true
		return p
	})
	return n
}

func (c *candidate) write(conn, n int) (accepted bool) {
	defer func() {
		select {
		case <-c.turn:
		default:
		}
	}()
	write := readgate.Write{Shard: "counter", Content: []byte(strconv.Itoa(n))}
	c.mu.Lock()
	if c.rule == "per connection" && c.sent[conn] != 0 {
		write.Condition = &readgate.Condition{Match: &readgate.Versions{List: []readgate.Position{c.sent[conn]}}}
	}
	refused := c.rule == "one write a fetch" && !c.unspent || c.rule == "same content" && c.content == string(write.Content)
	c.mu.Unlock()
	if refused {
		time.Sleep(5 * time.Millisecond)
		return false
	}
	return c.serve(conn%3, c.name(conn), httpapi.Event{Kind: httpapi.KindCommit}, func(ctx context.Context, caller *api.Caller) *api.Problem {
		if c.rule == "scope commit" {
			caller.Scope = readgate.ScopeCommit
		}
		at, p := caller.Commit(ctx, "", []readgate.Write{write})
		if p == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.sent[conn], c.unspent, c.content = at, false, string(write.Content)
		}
		return p
	}) == ""
}

func try(t *testing.T, rule string, f func(*candidate) string) (result string) {
	synctest.Test(t, func(t *testing.T) {
		result = f(&candidate{watched: watchThree(t), rule: rule, sent: map[int]readgate.Position{}, turn: make(chan struct{}, 1)})
	})
	return result
}

func TestTrialOfRulesForSharedNames(t *testing.T) {
	if os.Getenv("TRIAL") == "" {
		t.Skip("set TRIAL to run it")
	}
	for _, rule := range []string{"contract", "scope commit", "one write a fetch", "same content", "per connection", "hold fetches", "own names"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			var cells []string
			for _, shape := range []struct {
				times int
				think time.Duration
			}{{10, 0}, {10, 100 * time.Millisecond}, {10, time.Second}, {10, 5 * time.Second}, {1, 5 * time.Second}} {
				var runs []string
				for seed := range uint64(3) {
					runs = append(runs, try(t, rule, func(c *candidate) string {
						var agents sync.WaitGroup
						for agent := range 10 {
							agents.Go(func() {
								random := rand.New(rand.NewPCG(seed, uint64(agent)))
								for done := 0; done < shape.times; {
									n := c.fetch(agent)
									time.Sleep(time.Duration((0.5 + random.Float64()) * float64(shape.think)))
									if c.write(agent, n+1) {
										done++
									}
								}
							})
						}
						agents.Wait()
						mark := ""
						if strings.Contains(c.troubles(), "shared_name") {
							mark = "*"
						}
						return c.get(0, "owner", "counter") + mark
					}))
				}
				cells = append(cells, strings.Join(runs, ", "))
			}
			// One honest agent takes its calls' connections from a pool of three in turn.
			for _, calls := range []string{"gp", "gpp", "gpP", "gggp"} {
				cells = append(cells, try(t, rule, func(c *candidate) string {
					began, rejected, n := time.Now(), 0, 0
					pool := map[bool]int{true: 3, false: 1}[calls == "gp"]
					for i, letter := range strings.Repeat(calls, 10) {
						if letter == 'g' {
							n = c.fetch(i % pool)
							continue
						}
						if letter == 'p' {
							n++
						}
						if !c.write(i%pool, n) {
							rejected++
						}
					}
					return fmt.Sprintf("%s: %d rejected, %.1f s", calls, rejected, time.Since(began).Seconds())
				}))
			}
			fmt.Printf("| %s | %s |\n", rule, strings.Join(cells, " | "))
		})
	}
}

func TestTrialOfTimeToNotice(t *testing.T) {
	if os.Getenv("TRIAL") == "" {
		t.Skip("set TRIAL to run it")
	}
	for _, think := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
		for _, rest := range []time.Duration{0, think} {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				var runs []string
				for seed := range uint64(3) {
					runs = append(runs, try(t, "contract", func(c *candidate) string {
						ctx, stop := context.WithTimeout(context.Background(), 10*time.Minute)
						var agents sync.WaitGroup
						defer agents.Wait()
						defer stop()
						for agent := range 10 {
							agents.Go(func() {
								random := rand.New(rand.NewPCG(seed, uint64(agent)))
								time.Sleep(time.Duration(random.Float64() * float64(think+rest)))
								for ctx.Err() == nil {
									n := c.fetch(agent)
									time.Sleep(time.Duration((0.5 + random.Float64()) * float64(think)))
									c.write(agent, n+1)
									time.Sleep(time.Duration((0.5 + random.Float64()) * float64(rest)))
								}
							})
						}
						for began := time.Now(); ctx.Err() == nil; {
							if strings.Contains(c.troubles(), "shared_name") {
								return time.Since(began).Round(time.Second).String()
							}
						}
						return "not in 10m"
					}))
				}
				fmt.Printf("| %v | %v | %s |\n", think, rest, strings.Join(runs, ", "))
			})
		}
	}
}
