package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"readgate/internal/base/cores"
	"readgate/internal/base/memory"
	"readgate/internal/base/wait"
	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
	"readgate/internal/cli/rotate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"
)

// handOverTimeout bounds the wait for a successor, since all nodes may be stopping.
const handOverTimeout = time.Second

// leaveAfter is how long a node that has been removed still answers, since cluster remove may be asking it.
const leaveAfter = 8 * removalPollInterval

const replaceRulesFlag, formerAddressesFlag = "replace-settings", "former-addresses"

type nodeOptions struct {
	place
	*tuning
	dir, identityFile, seedsFile pathValue
	noteFilePath, secretFile     pathValue
	id                           uint16
	host                         cluster.HostID
	clusterID                    string
	insecurePeers                bool
	certificateExpiry            func() time.Time // nil unless agents are served over TLS
	keys                         *enroll.Keyring  // nil without an identity
	ordinal                      *enroll.Ordinal  // nil without --secret
	rules                        cluster.Choices
	replaceRules, mayRename      bool
	formerAddresses              []string
}

func nodeCommand() *cobra.Command {
	o, rules := nodeOptions{tuning: newTuning()}, newRuleFlags()
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster, until SIGINT or SIGTERM.

It founds a cluster only on the command of readgate cluster init or cluster found.
If its directory is empty or out of date, it catches up from the other nodes.

The settings that decide verdicts, such as --read-scope, are the cluster's. A node
needs none of them, and exits if it is given one that the cluster does not have.
readgate cluster set changes them.`,
		Example: "  readgate node --config /var/lib/readgate/node.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.rules, err = rules.choices(); err != nil {
				return err
			}
			if err := o.resolve(cmd.Flags().Changed("id")); err != nil {
				return err
			}
			outliveReaders()
			logger, flush := o.logger(cmd.ErrOrStderr())
			err = o.run(cmd.Context(), logger.With("node", o.id))
			flush()
			return o.startOverIfRemoved(err)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.Var(&o.dir, "dir", "`directory` for the node's data")
	f.Var(&o.identityFile, "identity", "PEM `file` that names the node and its cluster, and secures traffic between nodes")
	f.Var(&o.secretFile, "secret", "the cluster.secret `file`, from which the node makes its --identity and --admin-token-file if they are missing or older")
	f.Uint16Var(&o.id, "id", 0, "the node's `number`, with --secret or if there is no --identity")
	f.StringVar(&o.clusterID, "cluster-id", "", "the cluster's `ID`, if there is no --identity")
	f.BoolVar(&o.insecurePeers, "insecure-peers", false, "allow traffic between nodes off loopback with no authentication or encryption")
	o.addFlags(f)
	f.Var(&o.seedsFile, "seeds-file", "`file` outside --dir in which the node keeps more seeds, for when it has lost its data")
	f.Var(&o.noteFilePath, "note-file", "`file`, off the data's volume and never copied or restored, that holds the node's proof of its disk from a clean stop to the next start")
	f.AddFlagSet(o.flags)
	f.AddFlagSet(rules.FlagSet)
	// This is how up changes a cluster's settings: it may have no token with which to ask.
	f.BoolVar(&o.replaceRules, replaceRulesFlag, false, "store the cluster's settings that are given, in place of those that it has")
	f.BoolVar(&o.mayRename, renameFlag, false, renameUsage)
	f.Lookup(replaceRulesFlag).Hidden, f.Lookup(renameFlag).Hidden = true, true
	// This is how up keeps a copy of a directory away from its original, which the map still names.
	f.StringSliceVar(&o.formerAddresses, formerAddressesFlag, nil, "`addresses` that the cluster has left, and that are never called")
	f.Lookup(formerAddressesFlag).Hidden = true
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("address")))
	cmd.MarkFlagsMutuallyExclusive("identity", "cluster-id")
	return configurable(cmd)
}

// outliveReaders has a write to standard output or error fail once its pipe has no reader. By default Go ends the process.
func outliveReaders() { signal.Ignore(syscall.SIGPIPE) }

// resolve works out who the node is, where it is, and how much memory it has.
func (o *nodeOptions) resolve(hasID bool) error {
	if err := node.CheckFormat(vfs.Default, string(o.dir), cluster.NewestVersion); err != nil { // before its key or its note can be touched
		return err
	}
	if err := o.identify(hasID); err != nil {
		return err
	}
	return errors.Join(o.place.resolve(), o.resolveMemory(1))
}

// resolveMemory sets the budget for each of some nodes on this machine, unless it is given.
func (t *tuning) resolveMemory(nodes int) error {
	if t.memoryBytes == 0 {
		budget, err := memory.DefaultBudget(nodes)
		if err != nil {
			return fmt.Errorf("%w; give --memory", err)
		}
		return t.flags.Set("memory", fmt.Sprint(budget))
	}
	if t.memoryBytes < memory.MinBytes {
		return fmt.Errorf("--memory must be %s at least", humanize.IBytes(memory.MinBytes))
	}
	return nil
}

func (o *nodeOptions) run(ctx context.Context, logger *slog.Logger) error {
	memory.Enforce(int64(o.memoryBytes))
	usableCores := cmp.Or(o.procs, runtime.GOMAXPROCS(0))
	if o.procs > 0 {
		runtime.GOMAXPROCS(o.procs)
	} else {
		go cores.Govern(ctx)
	}
	config, err := o.httpConfig()
	if err != nil {
		return err
	}
	if config.ReplacedTokens, err = enroll.ReplacedTokens(string(o.adminTokenFile)); err != nil {
		logger.Warn("cannot read the earlier admin tokens; if this node's data is from their time, it may be unable to check S3 signatures", "error", err)
	}
	certificate, err := o.watchCertificate(ctx, logger)
	if err != nil {
		return err
	}
	if certificate != nil {
		config.TLS, o.certificateExpiry = certificate.TLS(), certificate.Expiry
	}
	network, err := o.openNetwork(logger)
	if err != nil {
		return err
	}
	defer network.Close()
	var bars cluster.Roster
	if o.seedsFile != "" {
		o.seeds = append(o.seeds, keptSeeds(string(o.seedsFile), logger)...)
		if bars, err = enroll.ReadBars(enroll.BarsFile(string(o.seedsFile)), o.clusterID); err != nil {
			logger.Warn("cannot read which hosts are barred; if this node has lost its data, keep replaced hosts off until it is ready", "error", err)
		}
	}
	if err := o.awaitUpgradeOfPeers(ctx, network, config.TLS, logger); err != nil || ctx.Err() != nil {
		return err
	}
	nodeConfig := o.nodeConfig(network, logger)
	nodeConfig.KeptBars, nodeConfig.GiveUp = bars, ctx.Done()
	var host cores.Host
	go host.Watch(ctx)
	nodeConfig.StolenPercent = host.StolenPercent
	n, closeIt, err := o.startWithNote(nodeConfig)
	if err != nil {
		return err
	}
	if o.seedsFile != "" {
		go enroll.KeepSeeds(ctx, string(o.seedsFile), func() []string { return addressesOf(n.Status().Nodes) }, logger)
		defer enroll.KeepPlaces(ctx, enroll.PlacesFile(string(o.seedsFile)), network.Places, logger)()
		go enroll.KeepBars(ctx, enroll.BarsFile(string(o.seedsFile)), o.clusterID, n.KnownBars, logger)
	}
	go o.obeyInit(ctx, n, logger)
	go o.noteJoining(ctx, n, logger)
	config.Gateway, config.Check, config.Spared, config.Logger = n.Gateway(), monitor.Check(n), n.Spared, logger
	config.Naming, config.WithinRate, config.Culprits = n.Naming, n.Gateway().WithinRate, node.CulpritsOf(n)
	go n.ShareRates(ctx)
	config.Admission = admission.Config{MemoryBytes: nodeConfig.MemoryBytes, Cores: usableCores, MaxWait: o.timeout * 2 / 5, Serving: n.Gateway().Serving, Apart: n.Apart, Saturated: cores.Saturated, Lagging: node.LagOf(n), Peers: node.PeersOf(n)}
	go memory.Yield(ctx, n.Bodies())
	config.Remove = func(ctx context.Context, id cluster.NodeID) error { return removalProblem(id, n.Remove(ctx, id)) }
	config.Status = func() any {
		monitor.LookForPurge(ctx, n)
		return n.Status()
	}
	server := httpapi.New(config)
	operator.Mount(server.Admin, n)
	rotate.Mount(server, n, o.keys, logger)
	go o.followSecret(ctx, server.Admin.ReplaceAdminToken, logger)
	o.mountMonitoring(ctx, n, network.Traffic(), server, logger)
	flushSpans, err := o.traceRequests(ctx, server, logger)
	if err == nil {
		defer flushSpans()
		err = o.serve(ctx, n, server, logger)
	}
	if errors.Is(err, errNodeFailed) {
		// Closing would wait for a disk that has failed, and a crash loses nothing.
		return err
	}
	return errors.Join(err, closeNode(closeIt, n.Failed(), logger))
}

// removalProblem keeps a refusal from passing for a fault that a retry would cure.
func removalProblem(id cluster.NodeID, err error) error {
	switch {
	case errors.Is(err, consensus.ErrNoSuchNode):
		return api.Problemf(api.NotFound, "Cannot remove node %d: %v.", id, err)
	case errors.Is(err, consensus.ErrTooFew):
		return api.Problemf(api.BadRequest, "Cannot remove node %d: %v.", id, err)
	}
	return err
}

func addressesOf(members []node.Summary) (addresses []string) {
	for _, m := range members {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

var errNodeFailed = errors.New("the node cannot go on")

// serve answers agents until ctx ends, and then leaves so that none of them notices.
func (o *nodeOptions) serve(ctx context.Context, n *node.Node, server *httpapi.Server, logger *slog.Logger) error {
	// Until now connections were refused, which sends agents to another node at once.
	var config net.ListenConfig
	config.SetMultipathTCP(false) // such a listener does not pass on all its options to its connections
	listener, err := config.Listen(ctx, "tcp", o.listen)
	if err != nil {
		return err
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	logger.Info("started", "version", buildVersion(), "url", o.url, "address", o.address, "memory", humanize.IBytes(uint64(o.memoryBytes)))
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		logger.Warn("cannot tell systemd that the node has started", "error", err)
	}
	select {
	case err := <-n.Failed():
		return fmt.Errorf("%w: %w", errNodeFailed, err)
	case err := <-served:
		return err
	case <-n.Left():
		wait.For(ctx, leaveAfter)
	case <-ctx.Done():
	}

	logger.Info("stopping")
	n.BeginStop()
	n.Gateway().Turns.Release()
	ctx = context.WithoutCancel(ctx)
	draining, cancel := context.WithTimeout(ctx, cmp.Or(o.drain, edge.DefaultDrain)+o.timeout+time.Second)
	defer cancel()
	if err := server.Shutdown(draining); err != nil {
		logger.Warn("some requests were cut short", "error", err)
	}
	handingOver, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	if err := n.HandOver(handingOver); err != nil {
		logger.Warn("no other node took over", "error", err)
	}
	return nil
}

func (o *nodeOptions) openNetwork(logger *slog.Logger) (*transport.TCP, error) {
	address, err := net.ResolveTCPAddr("tcp", o.peerListen)
	if err != nil {
		return nil, err
	}
	if o.keys == nil && !o.insecurePeers && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not on loopback, so nodes must prove who they are: give --identity (see readgate cluster init), or --insecure-peers", o.peerListen)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	config := transport.Config{ClusterID: o.clusterID, Address: o.address, Identify: keyOf, Logger: logger, Dial: o.dial}
	if o.keys != nil && !o.insecurePeers {
		config.TLS, config.Admits, config.Met = o.keys.TLS, o.keys.Admits, o.followPeers(logger)
	}
	if o.seedsFile != "" {
		config.Places, _ = enroll.ReadSeeds(enroll.PlacesFile(string(o.seedsFile))) // without them it only waits for DNS
	}
	return transport.NewTCP(listener, config), nil
}

func (o *nodeOptions) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if slices.Contains(o.formerAddresses, address) {
		return nil, errors.New("the cluster has moved from that address")
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func keyOf(certificate *x509.Certificate) transport.Key {
	id, host := credentials.Holder(certificate)
	return transport.Key{Node: int32(id), Host: uint64(host)}
}

func (o *nodeOptions) nodeConfig(network transport.Network, logger *slog.Logger) node.Config {
	return node.Config{
		ClusterID:         o.clusterID,
		ID:                cluster.NodeID(o.id),
		Address:           o.address,
		URL:               o.url,
		Zone:              o.zone,
		Seeds:             o.seeds,
		Host:              o.host,
		PreferMember:      o.preferMember,
		FS:                vfs.Default,
		Dir:               string(o.dir),
		Network:           network,
		Logger:            logger,
		MemoryBytes:       memory.Usable(int64(o.memoryBytes)),
		SessionBytes:      int64(o.sessionBytes),
		HistoryBytes:      int64(o.historyBytes),
		RecordBytes:       int64(o.recordBytes),
		HistoryRetention:  o.historyRetention,
		OneHost:           o.identityFile == "" && !o.insecurePeers, // its peers can then reach it only on loopback
		LogBytes:          int64(o.logBytes),
		Rules:             o.rules,
		ReplaceRules:      o.replaceRules,
		AgentsHaveStopped: o.mayRename,

		ExitsOnFailure: true,
	}
}
