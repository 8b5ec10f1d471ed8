package metrics

import "time"

// certificate adds nothing for a node that serves agents without TLS.
func (s scrape) certificate(expiry func() time.Time) {
	if expiry != nil {
		s.gauge("certificate_expiry_timestamp_seconds", "When the certificate with which agents are served expires.", expiry().Unix())
	}
}
