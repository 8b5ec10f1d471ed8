package s3api

// An agent that calls an SDK is shown the offers in a dealt list, and the changes in a rejection (docs/merges.md).
// Other clients get neither. They hold a body to the length or the sum that a HEAD or a listing gave, or show no error's message.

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
)

func isSDK(h *http1.Header) bool { return sdkName.Match(h.UserAgent()) && !syncs.Match(h.UserAgent()) }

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
