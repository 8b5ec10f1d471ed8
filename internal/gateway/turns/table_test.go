package turns_test

import (
	"testing"
	"time"
)

func TestTable(t *testing.T) {
	m := time.Minute
	scenes := map[string]scene{
		"board":    {agents: 300, task: board, warmup: 2 * m, length: 20 * m},
		"team":     {agents: 100, task: team, length: 25 * m},
		"teamlong": {agents: 100, task: team, warmup: 40 * m, length: 50 * m},
		"team5":    {agents: 5, task: team, length: 25 * m},
		"log5":     {agents: 5, task: logEvery(12), length: 15 * m},
		"log10":    {agents: 10, task: logEvery(35), length: 15 * m},
		"log20":    {agents: 20, task: logEvery(85), length: 15 * m},
		"sat5":     {agents: 5, task: board, warmup: m, length: 15 * m},
		"sat20":    {agents: 20, task: board, warmup: m, length: 15 * m},
	}
	for name, s := range scenes {
		for mode, f := range map[string]func(*scene){
			"race": func(s *scene) { s.race = true }, "default": func(*scene) {},
			"30s": func(s *scene) { s.patience = 30 * time.Second }, "inf": func(s *scene) { s.patience = 5 * time.Hour },
			"30sgiveup": func(s *scene) { s.patience, s.givesUp = 30*time.Second, 5*time.Second },
			"inffail":   func(s *scene) { s.patience, s.failover = 5*time.Hour, true },
		} {
			s := s
			f(&s)
			if (s.givesUp > 0 || s.failover) && name != "board" {
				continue
			}
			t.Run(name+"-"+mode, func(t *testing.T) { s.run(t) })
		}
	}
}
