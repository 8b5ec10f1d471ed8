package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"net/http"
	"strings"
	"time"
)

const victims = 60

var intact = strings.Repeat("A line of a plan that took long to make.\n", 100)

func victim(i int) string { return fmt.Sprint("victims/", i) }

func (b *bench) writeVictims(ctx context.Context, session, content string) error {
	a := agent{b.url(), session}
	for i, attempt := 0, 0; i < victims; attempt++ {
		if _, err := a.do(ctx, http.MethodGet, victim(i), "", ""); err != nil {
			return err
		}
		switch got, err := a.want(ctx, http.StatusOK, http.MethodPut, victim(i), content, fmt.Sprint(attempt)); {
		case err == nil:
			i++
		case got.status == http.StatusConflict: // a starved node may doubt which request came first
			log.Print(err)
		default:
			return err
		}
	}
	return nil
}

func (b *bench) restore(ctx context.Context, flag, value string) error {
	said, err := b.command(ctx, "restore", b.place, "--url", b.url(), flag, value)
	line, _, _ := strings.Cut(said, "\n")
	fmt.Printf("restore %s: %s\n", flag, line)
	return err
}

// restoreToPosition wants the very shards of the whole backup.
func (b *bench) restoreToPosition(ctx context.Context) error {
	if err := b.restore(ctx, "--position", fmt.Sprint(b.whole.Position)); err != nil {
		return err
	}
	restored, err := b.contents(ctx)
	if err != nil {
		return err
	}
	if !maps.Equal(restored.Fingerprints, b.whole.Fingerprints) {
		return fmt.Errorf("the restored cluster differs from the old one at position %d", b.whole.Position)
	}
	fmt.Printf("all %d shards are as the old cluster had them\n", len(restored.Fingerprints))
	return nil
}

// restoreToTime wants all that was answered before the rogue session began, and nothing that was sent later.
func (b *bench) restoreToTime(ctx context.Context) error {
	if err := b.restore(ctx, "--at", b.rogueAt.Format(time.RFC3339Nano)); err != nil {
		return err
	}
	reader, prober := agent{b.url(), "reader"}, agent{b.url(), "probe"}
	highest := b.probe.commits[len(b.probe.commits)-1].position
	for i := range victims {
		if got, err := reader.want(ctx, http.StatusOK, http.MethodGet, victim(i), "", ""); err != nil {
			return err
		} else if got.body != intact || got.version <= highest {
			return fmt.Errorf("%s has %.20q, at version %d after %d", victim(i), got.body, got.version, highest)
		}
	}
	if _, err := reader.want(ctx, http.StatusGone, http.MethodPut, victim(0), "in quarantine", ""); err != nil {
		return err
	}
	if _, err := b.command(ctx, "lift-quarantine", "--earlier-agents-stopped", "--url", b.url()); err != nil {
		return err
	}
	kept := 0
	for i, commit := range b.probe.commits {
		got, err := reader.do(ctx, http.MethodGet, probeShard(i), "", "")
		switch restored := got.status == http.StatusOK; {
		case err != nil:
		case restored && commit.sent.After(b.rogueAt.Add(time.Millisecond)), !restored && commit.answered.Before(b.rogueAt):
			err = fmt.Errorf("%s was sent %v after the moment, and gets %d", probeShard(i), commit.sent.Sub(b.rogueAt), got.status)
		case restored:
			kept++
			if got, err = prober.do(ctx, http.MethodPut, probeShard(i), "made", probeShard(i)); err == nil && !strings.Contains(got.body, "key_expired") {
				err = fmt.Errorf("the key of %s was sent again, and got %.200s", probeShard(i), got.body)
			}
		}
		if err != nil {
			return err
		}
	}
	fmt.Printf("the rogue's %d changes are gone; the probe's first %d of %d commits are there, and their keys are refused\n", victims, kept, len(b.probe.commits))
	return nil
}
