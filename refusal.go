package readgate

// A Code names the reason for a refusal.
type Code string

// The reasons for which a gateway refuses a request.
const (
	SessionPruned      Code = "session_pruned"
	KeyExpired         Code = "key_expired"
	KeyReused          Code = "key_reused"
	PreconditionFailed Code = "precondition_failed"
	EditMismatch       Code = "edit_mismatch"
	VersionNeeded      Code = "version_needed"
	AmbiguousWrite     Code = "ambiguous_write"
	WrongFormat        Code = "wrong_format"
	NameInUse          Code = "name_in_use"
	NotRead            Code = "not_read"
	BadRequest         Code = "bad_request"
	TooLarge           Code = "too_large"
	OverQuota          Code = "over_quota"
	VersionGone        Code = "version_gone" // no longer in the shard's history
	ChangesGone        Code = "changes_gone" // no longer in the record of commits
	Cancelled          Code = "cancelled"    // by its client, with a notice
	Unauthorized       Code = "unauthorized" // for want of a token
	Overloaded         Code = "overloaded"
	InternalError      Code = "internal_error" // a bug that the node has survived
	// Unavailable is the one refusal after which a commit may still be applied.
	Unavailable Code = "unavailable"
)

// A Refusal is an error that decides nothing: it is no outcome of a key.
type Refusal struct {
	Code Code
	// Detail tells a language model, in one sentence, what to do next.
	Detail string
}

func (r *Refusal) Error() string { return string(r.Code) + ": " + r.Detail }
