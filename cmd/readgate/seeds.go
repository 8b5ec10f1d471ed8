package main

import (
	"log/slog"
	"slices"

	"readgate/internal/cli/enroll"
)

// keptSeeds returns what is sound of the addresses that a node has kept. It needs them
// only if it has lost its data, and writes them anew, so damage stops no start.
func keptSeeds(path string, logger *slog.Logger) []string {
	kept, err := enroll.ReadSeeds(path)
	all := len(kept)
	kept = slices.DeleteFunc(kept, func(seed string) bool {
		whole := seed
		_, err := completePeerAddress("", &whole)
		return err != nil || whole != seed
	})
	if err != nil || len(kept) < all {
		logger.Warn("the file of seeds is damaged, and will be written anew; if this node does not find its cluster, name a live node with --seeds",
			"file", path, "garbled", all-len(kept), "error", err)
	}
	return kept
}
