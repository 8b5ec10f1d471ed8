// Package workloads holds the workload files that ship inside the program.
// internal/verify/swarm/README.md describes their keys.
package workloads

import "embed"

// Files has one TOML file for each workload.
//
//go:embed *.toml
var Files embed.FS
