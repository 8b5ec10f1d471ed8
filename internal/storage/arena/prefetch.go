package arena

import "readgate/internal/base/prefetch"

// Prefetch begins to load the body's count of readers into the processor's cache.
func (b *Body) Prefetch() {
	if b.chunk != nil {
		prefetch.Object(b.chunk)
	}
}
