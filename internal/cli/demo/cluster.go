package demo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/server/httpapi"
)

const nodeCount = 3

// A venue is real nodes on a network and disks in memory, each serving HTTP on loopback.
type venue struct {
	net     *memnet.Net
	nodes   []*node.Node
	servers []*httpapi.Server
	urls    []string
}

func (v *venue) open(ctx context.Context) error {
	v.net = memnet.New(1)
	var founders []cluster.Node
	var seeds []string
	for id := range cluster.NodeID(nodeCount) {
		seeds = append(seeds, fmt.Sprint("node", id))
		founders = append(founders, cluster.Node{ID: id, Address: seeds[id], MemberID: cluster.NewMemberID(id, 0)})
	}
	genesis := placement.Genesis(founders, 8, cluster.Settings{Replicas: nodeCount, MaxReads: 100})
	for _, f := range founders {
		cfg := node.Config{
			ClusterID: "demo", ID: f.ID, Address: f.Address, Seeds: seeds, FS: vfs.NewMem(), Dir: "/data",
			Network: v.net.Attach(f.Address), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
		}
		if err := v.add(cfg, genesis); err != nil {
			return err
		}
	}
	for _, n := range v.nodes {
		for ctx.Err() == nil && !n.Ready() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return ctx.Err()
}

func (v *venue) add(cfg node.Config, genesis *cluster.Map) error {
	if err := node.Format(cfg.FS, cfg.Dir, cfg.ClusterID, cfg.ID, genesis); err != nil {
		return err
	}
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	v.nodes = append(v.nodes, n)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := httpapi.New(httpapi.Config{
		Gateway: n.Gateway(), Check: n.Check, Remove: n.Remove, Status: func() any { return n.Status() }, Timeout: time.Minute,
	})
	v.servers, v.urls = append(v.servers, server), append(v.urls, "http://"+listener.Addr().String())
	go func() { _ = server.Serve(listener) }() // if it fails, so do the agents' requests
	return nil
}

func (v *venue) close() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, server := range v.servers {
		err = errors.Join(err, server.Shutdown(ctx))
	}
	for _, n := range v.nodes {
		err = errors.Join(err, n.Close())
	}
	v.net.Close()
	return err
}
