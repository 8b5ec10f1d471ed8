package main

import (
	"strings"
	"testing"
)

// Without them a backup verifies no S3 endpoint.
func TestTheImageHasThePublicAuthorities(t *testing.T) {
	_, image, _ := strings.Cut(string(readFile(t, "../../Containerfile")), "FROM scratch")
	if !strings.Contains(image, "/ca-certificates.crt /etc/ssl/certs/\n") {
		t.Errorf("the image has only: %s", image)
	}
}
