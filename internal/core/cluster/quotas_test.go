package cluster_test

import (
	"testing"

	"readgate/internal/core/cluster"
)

func TestQuotasAreReadAsPeopleWriteThem(t *testing.T) {
	for given, want := range map[string]cluster.Quotas{
		"":                                    "",
		"b/=1.5 gib, a/ = 10 shards,ann=20/s": "a/=10shards,ann=20/s,b/=1536MiB",
		"k=v/=2GB,é/=0B":                      "k=v/=2GB,é/=0B",
	} {
		if s, err := (cluster.Settings{}).With(cluster.Choices{cluster.QuotaRule: given}); err != nil || s.Rules.Quotas != want {
			t.Errorf("%q became %q: %v", given, s.Rules.Quotas, err)
		}
	}
	for _, given := range []string{"a/", "10GB", "a/=10", "a/=-1GB", "a=1GB", "/=1GB", "a/=1,5GB", "a/=1e3B", "a/=5/s", "ann=0.5/s", "a/=1GB,a/=2GB", "a/=99999999TB"} {
		if _, err := cluster.Quotas(given).Parse(); err == nil {
			t.Errorf("%q was taken", given)
		}
	}
}
