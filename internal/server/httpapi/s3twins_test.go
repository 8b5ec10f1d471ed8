package httpapi_test

import (
	"encoding/xml"
	"testing"
	"time"

	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// The AWS CLI's sync copies an object only if a listing shows it with another size than its target, or a later date.
func TestAListingLetsTheAWSCLISyncTheShardsOfOneCommit(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	var listing struct {
		Contents []struct {
			Size         int
			LastModified time.Time
		}
	}
	body := s.as("ann", "none").do("GET", "/team?list-type=2", "").ok().body
	if err := xml.Unmarshal([]byte(body), &listing); err != nil || len(listing.Contents) != 2 {
		t.Fatalf("%v in %s", err, body)
	}
	draft, live := listing.Contents[0], listing.Contents[1]
	knownbug.Open(t, "aws-sync-skips-twin", draft.Size != live.Size || draft.LastModified.After(live.LastModified), "%v would not be copied over %v", draft, live)
}
