package httpapi

// Command-line tools send requests that no model asked for, and that none sees. See gateway.Command.

import (
	"bytes"
	"crypto/md5" //nolint:gosec // the tools' choice
	"regexp"
	"slices"

	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/http1"
)

// toolNames begin the User-Agent of a program whose every run is one command.
var toolNames = []string{"rclone/", "aws-cli/"}

func isTool(h *http1.Header) bool {
	return isS3cmd(h) || slices.ContainsFunc(toolNames, func(name string) bool { return bytes.HasPrefix(h.UserAgent(), []byte(name)) })
}

// isS3cmd goes by how it spells its signature, since it gives no name.
func isS3cmd(h *http1.Header) bool {
	return len(h.UserAgent()) == 0 && bytes.Contains(h.Peek("Authorization"), []byte(",SignedHeaders="))
}

// transfers matches the User-Agent of the AWS CLI's commands that list only to find what to copy or remove.
var transfers = regexp.MustCompile(`command[/#]s3\.(sync|cp|mv|rm)\b`)

// isUnseenListing reports whether a listing is known to be a tool's own, or may be one whose run cannot be followed.
func (x *exchange) isUnseenListing() bool {
	r := x.target.s3
	return r.startsOver || r.NeedsKeepAlives || x.conn.command.Load() == nil && x.server.rclones.retrying(x.caller.Session)
}

// followCommand takes the end of a tool's connection for that of its run. That
// is not so if a proxy owns the connection, or if the tool opens one for each request.
func (x *exchange) followCommand() {
	log, h := x.server.cfg.Gateway, x.req.Header
	if x.conn.command.Load() == nil && isTool(h) && !h.ConnectionClose() && !log.BehindHTTPProxy() {
		command := &gateway.Command{DeliveryLog: log, Transfers: transfers.Match(h.UserAgent())}
		x.conn.command.Store(command)
		x.conn.OnEnd(command.End)
	}
}

// md5Of returns the sum by which tools compare an object with a file. The ETag is none.
func (x *exchange) md5Of(content []byte) []byte {
	if len(content) > admission.SmallBytes {
		x.GoAlone()
	}
	sum := md5.Sum(content) //nolint:gosec // the tools' choice
	return sum[:]
}
