package s3api

// The text that a client is shown, the text that it sends and the text that is stored may all differ (docs/merges.md).
// This file says, once for all of S3's requests, which of those differences a client can bear.

import (
	"fmt"
	"regexp"
	"strings"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

var (
	sdkName = regexp.MustCompile(`^(Boto3|Botocore|aws-cli|aws-sdk-[\w-]+)/`)
	// syncs matches the AWS CLI's command that would take each marked list for a changed file.
	syncs = regexp.MustCompile(`command[/#]s3\.sync\b`)
	// movesFiles matches the AWS CLI, and the names that SDKs give to their managers of file transfers.
	movesFiles = regexp.MustCompile(`^aws-cli/| m/(\w+,)*G\b|\bft/s3-transfer`)
)

// A tolerance says which texts a client may be given or have stored, other than the plain ones.
type tolerance struct {
	// marks is set if a download may have those of offers. Other clients hold a body to the length or the sum that a HEAD or a listing gave.
	marks bool
	// changes is set if a rejection may show them in place of a download. That leaves a file on disk as it was, and a later sync would upload it.
	changes bool
	// rewriting is set if an upload may be merged, or stored without its marks. rclone would take the result for damage, and delete it.
	rewriting bool
}

func (r *front) tolerance(h *http1.Header) tolerance {
	isSDK := !r.mayBeRclone && sdkName.Match(h.UserAgent()) && !syncs.Match(h.UserAgent())
	return tolerance{marks: isSDK, changes: isSDK && !movesFiles.Match(h.UserAgent()), rewriting: !r.mayBeRclone}
}

// withChanges is the message of a rejection that has a receipt. That comes last, so that no model has it without all the changes.
func (r *Request) withChanges(p *api.Problem) string {
	var b strings.Builder
	fmt.Fprintln(&b, strings.TrimSpace("Nothing was written, because what you read has changed since. All the changes follow, so do not get these objects again. "+p.NotMerged))
	for _, c := range p.Changes {
		switch object := r.urls([]string{c.Shard}); {
		case c.Absent:
			fmt.Fprintf(&b, "\n=== %s is gone.\n", object)
		case c.Content != nil:
			fmt.Fprintf(&b, "\n=== %s is now:\n%s", object, *c.Content)
		default:
			fmt.Fprintf(&b, "\n=== %s has changed by this diff:\n%s", object, c.Diff)
		}
	}
	fmt.Fprintf(&b, "\n=== Revise your plan, then write again with this as your text's first line, which is not stored: %s %s", api.ReceiptLine, p.Receipt)
	return b.String()
}
