package access

import (
	"context"

	"readgate"
	"readgate/internal/gateway"
)

// No command may delete the table or the signers, so every replica of one being damaged would call for a restore.
// But nodes keep both in files too. One whose copy is exactly the current version writes that again.

// mend does so if either may be unreadable. It tries again at its next call unless it has seen to both.
func (s *Store) mend(ctx context.Context) {
	if !s.doubted.Swap(false) {
		return
	}
	err := s.rewriteIfLost(ctx, tableWrite(s.lastCopy().content))
	if content := s.file.signers.Load(); content != nil && err == nil {
		err = s.rewriteIfLost(ctx, signersWrite(*content))
	}
	s.doubt(err)
}

// doubt takes note of how a fetch has ended.
func (s *Store) doubt(err error) {
	if err != nil {
		s.doubted.Store(true)
	}
}

func (s *Store) rewriteIfLost(ctx context.Context, w readgate.Write) error {
	if w.Content == nil {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, MaxTableAge)
	defer cancel()
	version, err := s.shards.VersionWith(asking, w.Shard, w.Content)
	if version == 0 {
		return err
	}
	reading, cancel := context.WithTimeout(ctx, MaxTableAge)
	defer cancel()
	if _, _, err := s.shards.Latest(reading, w.Shard); err == nil {
		return nil
	}
	w.Condition = readgate.Unchanged(version, true)
	writes := []readgate.Write{w}
	if version < s.shards.LostBefore() { // see latestTable
		if err := SuspendTokens(writes); err != nil {
			return err
		}
	}
	writing, cancel := context.WithTimeout(ctx, MaxTableAge)
	defer cancel()
	_, err = s.shards.Commit(writing, gateway.CommitRequest{Session: readgate.TokensSession, Scope: readgate.ScopeCommit, Forced: true, OverDamage: true, Right: new(Grant), Writes: writes})
	return err
}
