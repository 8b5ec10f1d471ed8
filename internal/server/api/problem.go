package api

import (
	"errors"
	"fmt"
	"net/http"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/server/access"
)

// The codes of rejections.
const (
	StaleRead     readgate.Code = "stale_read"
	UnreadTarget  readgate.Code = "unread_target"
	NotYourTurn   readgate.Code = "not_your_turn"
	OutOfBounds   readgate.Code = "out_of_bounds"
	NothingToTake readgate.Code = "nothing_to_take"
)

// The codes of refusals that are not the gateway's own.
const (
	NoSession           readgate.Code = "no_session"
	AmbiguousSession    readgate.Code = "ambiguous_session"
	BadName             readgate.Code = "bad_name"
	BadRequest                        = readgate.BadRequest
	HTTPProxy           readgate.Code = "http_proxy"
	Unauthorized                      = access.Unauthorized
	Forbidden           readgate.Code = "forbidden"
	NotFound            readgate.Code = "not_found"
	NoRoute             readgate.Code = "no_route"
	MethodNotAllowed    readgate.Code = "method_not_allowed"
	TooSlow             readgate.Code = "too_slow"
	UnsupportedEncoding readgate.Code = "unsupported_encoding"
	UnsupportedType     readgate.Code = "unsupported_type"
	HeadersTooLarge     readgate.Code = "headers_too_large"
)

func statusOf(code readgate.Code) int {
	switch code {
	case NoSession, AmbiguousSession, BadName, BadRequest, HTTPProxy, readgate.Cancelled:
		return http.StatusBadRequest
	case Unauthorized:
		return http.StatusUnauthorized
	case Forbidden, readgate.OverQuota:
		return http.StatusForbidden
	case NotFound, NoRoute, readgate.VersionGone:
		return http.StatusNotFound
	case MethodNotAllowed:
		return http.StatusMethodNotAllowed
	case TooSlow:
		return http.StatusRequestTimeout
	case StaleRead, UnreadTarget, NotYourTurn, OutOfBounds, NothingToTake:
		return http.StatusConflict
	case readgate.SessionPruned, readgate.KeyExpired, readgate.ChangesGone:
		return http.StatusGone
	case readgate.PreconditionFailed:
		return http.StatusPreconditionFailed
	case readgate.TooLarge:
		return http.StatusRequestEntityTooLarge
	case UnsupportedEncoding, UnsupportedType:
		return http.StatusUnsupportedMediaType
	case readgate.KeyReused, readgate.EditMismatch, readgate.VersionNeeded, readgate.AmbiguousWrite, readgate.NameInUse, readgate.NotRead, AmbiguousPart, WrongFormat:
		return http.StatusUnprocessableEntity
	case readgate.Overloaded:
		return http.StatusTooManyRequests
	case readgate.InternalError:
		return http.StatusInternalServerError
	case HeadersTooLarge:
		return http.StatusRequestHeaderFieldsTooLarge
	}
	return http.StatusServiceUnavailable
}

// A Problem is a refusal or a rejection, in the form of RFC 9457.
type Problem struct {
	Title  string        `json:"title"`
	Status int           `json:"status"`
	Code   readgate.Code `json:"code"`
	// Detail tells a language model, in one sentence, what to do next.
	Detail string   `json:"detail"`
	Stale  []Stale  `json:"stale,omitzero"`
	Shards []string `json:"shards,omitzero"`
	// NotMerged says why a write of a declared shard could not be merged.
	NotMerged string `json:"not_merged,omitzero"`
	// Hidden counts the stale reads that the caller's token may not see.
	Hidden int `json:"hidden,omitzero"`
	// Changes, if set, shows all that is stale. A commit that echoes Receipt needs no fetch of that.
	Changes []Change `json:"changes,omitzero"`
	Receipt string   `json:"receipt,omitzero"`
}

// Problemf returns the problem with the given code.
func Problemf(code readgate.Code, format string, args ...any) *Problem {
	status := statusOf(code)
	return &Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, args...)}
}

// ProblemOf returns the problem that tells a caller of err. An error of no
// known kind proves nothing about the request's fate, so it is Unavailable.
func ProblemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	if r, ok := errors.AsType[*readgate.Refusal](err); ok {
		return Problemf(r.Code, "%s", r.Detail)
	}
	return Problemf(readgate.Unavailable, "The cluster could not answer (%v): send the same request again, with the same Idempotency-Key if it had one.", err)
}

// Recover is pure.Recover for a function that returns a problem.
func Recover(p **Problem) {
	if cause := recover(); cause != nil {
		*p = ProblemOf(pure.Report(cause))
	}
}

func (p *Problem) Error() string { return string(p.Code) + ": " + p.Detail }
