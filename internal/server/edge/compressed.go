package edge

import (
	"errors"
	"io"

	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/meaning"
)

// usualRatio is about how many times text shrinks. It sizes the first buffer.
const usualRatio = 4

// decompress replaces the body with what it holds. It stops at the limit, however much more there is.
func (x *Exchange) decompress(request *meaning.Request, limitBytes int) *api.Problem {
	compressed := x.body
	defer compressed.release()
	x.body = buffer{}
	p := request.Decode(compressed.bytes(), func(in io.Reader) error {
		err := x.growDecoded(min(max(usualRatio*len(compressed.bytes()), 1024), admission.SmallBytes))
		for body := x.body.bytes(); err == nil; body = x.body.bytes() {
			var n int
			switch len(body) {
			case limitBytes:
				if n, err = in.Read(make([]byte, 1)); n > 0 {
					return TooLarge(limitBytes)
				}
			case cap(body):
				err = x.growDecoded(2 * cap(body))
			default:
				n, err = in.Read(body[len(body):min(cap(body), limitBytes)])
				x.body.extend(n)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if x.pass.Held() > 0 {
		x.pass.Holding(cap(x.body.bytes()))
	}
	return p
}

// growDecoded is growBody for a body that is being decoded. It never waits, since a decoder holds megabytes that nobody is charged for.
func (x *Exchange) growDecoded(n int) (err error) {
	switch room := roomFor(n); {
	case room <= admission.SmallBytes, x.pass.Held() > 0:
		err = x.pass.Hold(x.Ctx, room-cap(x.body.bytes()), nil)
	case !x.pass.HoldSoFar(room):
		err = admission.ErrOverloaded
	}
	if err != nil {
		return api.ProblemOf(err)
	}
	x.body.grow(n)
	return nil
}
