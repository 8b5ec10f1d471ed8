package quota_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/gateway/quota"
	"readgate/internal/replica"
)

func TestLargeCommitsInQuickSuccessionDoNotPassALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used replica.FolderSize
		space := quota.Space{Count: func(context.Context, string) (replica.FolderSize, error) { return used, nil }}
		large := quota.Change{Shard: "a/b", FolderSize: replica.FolderSize{Shards: 900}}
		for range 3 {
			if refusal, err := space.Check(t.Context(), "a/=1500shards", []quota.Change{large}, time.Now(), func() {}); refusal == nil && err == nil {
				used.Add(large.FolderSize)
			}
			time.Sleep(time.Millisecond)
		}
		if used.Shards != 900 {
			t.Errorf("the folder has %d shards", used.Shards)
		}
	})
}
