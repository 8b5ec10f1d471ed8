package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"readgate/internal/base/wait"
)

type sampler struct {
	url, tokenFile, caFile string

	client http.Client
	token  string
}

// run writes samples until ctx ends. One that the node does not answer has only the machine.
func (s *sampler) run(ctx context.Context, path string, every time.Duration) error {
	if err := s.readCredentials(); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	s.client.Timeout = every
	for w := newWriter(file); wait.For(ctx, time.Until(time.Now().Truncate(every).Add(every))); {
		v := values{}
		if s.url != "" {
			if err := s.scrape(ctx, v); err != nil {
				log.Print(err)
				v["unanswered"] = 1
			} else {
				v["unanswered"] = 0
			}
		}
		if err := cmp.Or(sampleMachine(v), w.write(time.Now(), v)); err != nil {
			return err
		}
	}
	return nil
}

func (s *sampler) readCredentials() error {
	if s.caFile != "" {
		pem, err := os.ReadFile(s.caFile)
		if err != nil {
			return err
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(pem)
		s.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	}
	if s.tokenFile == "" {
		return nil
	}
	token, err := os.ReadFile(s.tokenFile)
	s.token = strings.TrimSpace(string(token))
	return err
}

// scrape takes every metric but those whose labels are users' names. Of a histogram it takes the sum and the count.
func (s *sampler) scrape(ctx context.Context, v values) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/metrics", nil)
	if err != nil {
		return err
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	answer, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL, answer.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(answer.Body)
	for name, family := range families {
		if name = strings.TrimPrefix(name, "readgate_"); strings.HasPrefix(name, "shard_") || strings.HasPrefix(name, "holder_") {
			continue
		}
		for _, m := range family.GetMetric() {
			var labels string
			for _, l := range m.GetLabel() {
				labels += "," + l.GetName() + "=" + l.GetValue()
			}
			if h := m.GetHistogram(); h != nil {
				v[name+"_sum"+labels], v[name+"_count"+labels] = h.GetSampleSum(), float64(h.GetSampleCount())
			} else {
				v[name+labels] = m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return err
}

// sampleMachine counts only the CPUs that this process may use, so taskset can single out the servers'.
func sampleMachine(v values) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	self, err := fs.Self()
	if err != nil {
		return err
	}
	disks, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	status, statusErr := self.NewStatus()
	stat, statErr := fs.Stat()
	for _, i := range status.CpusAllowedList {
		c := stat.CPU[int64(i)]
		for mode, seconds := range (values{"user": c.User + c.Nice, "kernel": c.System + c.IRQ + c.SoftIRQ, "disk": c.Iowait, "stolen": c.Steal, "idle": c.Idle}) {
			v["cpu_seconds,mode="+mode] += seconds
		}
	}
	links, linksErr := fs.NetDev()
	for name, l := range links {
		v["link_sent_bytes,link="+name], v["link_received_bytes,link="+name] = float64(l.TxBytes), float64(l.RxBytes)
	}
	snmp, snmpErr := self.Snmp()
	if tcp := snmp.Tcp; tcp.OutSegs != nil && tcp.RetransSegs != nil {
		v["tcp_sent"], v["tcp_resent"] = *tcp.OutSegs, *tcp.RetransSegs
	}
	stats, disksErr := disks.ProcDiskstats()
	for _, d := range stats {
		const sectorBytes = 512
		device := ",device=" + d.DeviceName
		v["device_busy_seconds"+device] = float64(d.IOsTotalTicks) / 1e3
		v["device_read_bytes"+device], v["device_written_bytes"+device] = float64(d.ReadSectors*sectorBytes), float64(d.WriteSectors*sectorBytes)
	}
	return errors.Join(statusErr, statErr, linksErr, snmpErr, disksErr)
}
