package metrics_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"readgate/internal/base/generated"
)

const referenceHead = "# Metrics\n\n" +
	"This page is generated from the code. Each name starts with `readgate_`, and the usual `go_` and `process_` metrics are there too. A metric is absent while it does not apply.\n\n" +
	"A request's `kind` is `read`, `commit`, `list`, `diff`, `changes`, `session`, `reset`, `mcp`, `public`, `admin` or `other`. " +
	"A search is a `list`. An S3 request or a call of an MCP tool counts as the request that does the same.\n\n" +
	"| name | labels | meaning |\n|---|---|---|\n"

// The list comes from the source, since no one scrape has every metric.
func TestTheReferenceIsCurrent(t *testing.T) {
	declaration := regexp.MustCompile(`(?:gauge|counter|describe|histogram)\("(\w+)", "([^"]+)"(.*)`)
	label := regexp.MustCompile(`, "(\w+)"`)
	files, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	page := referenceHead
	for _, file := range files {
		for _, d := range declaration.FindAllStringSubmatch(readFile(t, file), -1) {
			var labels []string
			for _, l := range label.FindAllStringSubmatch(d[3], -1) {
				labels = append(labels, "`"+l[1]+"`")
			}
			page += fmt.Sprintf("| `%s` | %s | %s |\n", d[1], strings.Join(labels, ", "), d[2])
		}
	}
	for _, m := range regexp.MustCompile(`# TYPE readgate_(\w+)`).FindAllStringSubmatch(scrape(t), -1) {
		if !strings.Contains(page, "\n| `"+m[1]+"` |") {
			t.Errorf("%s is served, but its declaration was not found", m[1])
		}
	}
	generated.Check(t, "../../../docs/reference/metrics.md", page)
}
