package memory

// Pebble's cache comes from malloc, and glibc gives each thread an arena of its own.
// Blocks are freed on other threads than made them, so every arena would creep up
// toward the size of the whole cache. The limit must be set before threads start.
// It saves no CPU.

/*
#include <malloc.h>

__attribute__((constructor)) static void share_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
