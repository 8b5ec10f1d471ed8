package staging

import (
	"context"
	"errors"
	"slices"

	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
)

// A fetchRequest asks for blobs. Its sender knows their sizes, and keeps the answer small.
type fetchRequest struct {
	ids   []blob.ID
	bytes int64 // about how much they come to
}

func (r *fetchRequest) Fields(c *wire.Codec) {
	wire.Slice(c, &r.ids)
	wire.Int(c, &r.bytes)
}

// fetched is those of them that a node has.
type fetched struct{ blobs []Blob }

func (f *fetched) Fields(c *wire.Codec) { wire.Slice(c, &f.blobs) }

// maxPresizedBytes bounds the memory that is taken on a request's word.
const maxPresizedBytes = 1 << 20

func (s *Stager) serveFetch(ctx context.Context, request *fetchRequest) (*fetched, error) {
	defer s.GiveWay(ctx)()
	answer, all := &fetched{make([]Blob, 0, len(request.ids))}, make([]byte, 0, max(0, min(request.bytes, maxPresizedBytes)))
	err := s.Blobs.GetEach(request.ids, func(id blob.ID, data []byte) {
		all = append(all, data...)
		answer.blobs = append(answer.blobs, Blob{id, all[len(all)-len(data):]})
	})
	return answer, err
}

// Fetch returns each of some blobs, of about so many bytes in all, from the first source that has it.
// If any are left, the error is ErrNoBlob only if every source has denied having them.
func (s *Stager) Fetch(ctx context.Context, sources []string, ids []blob.ID, bytes int64) (blobs []Blob, left []blob.ID, err error) {
	left, err = ids, ErrNoBlob
	for _, address := range sources {
		var answer fetched
		if failure := s.RPC.CallWatched(ctx, address, rpc.Blob, &fetchRequest{left, bytes}, &answer); failure != nil {
			err = failure
			continue
		}
		if blobs = append(blobs, answer.blobs...); len(answer.blobs) == len(left) {
			return blobs, nil, nil
		}
		got := map[blob.ID]bool{}
		for _, b := range answer.blobs {
			got[b.id] = true
		}
		left = slices.DeleteFunc(slices.Clone(left), func(id blob.ID) bool { return got[id] })
	}
	return blobs, left, err
}

// Keep stores fetched blobs, and returns once they are on the disk. They do not become orphans: their replica sees to them.
func (s *Stager) Keep(ctx context.Context, blobs []Blob) (err error) {
	if s.LowDisk() {
		return errLowDisk
	}
	defer s.Stored()
	stored := make(chan error, len(blobs))
	done := func(err error) { stored <- err }
	for _, b := range blobs {
		s.Blobs.Put(b.id, b.data, done)
	}
	for range blobs {
		select {
		case failure := <-stored:
			if err == nil {
				err = failure
			}
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
	}
	return err
}
