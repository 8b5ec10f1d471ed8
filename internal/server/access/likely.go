package access

import (
	"slices"

	"readgate/internal/server/sigv4"
)

// A session's first request is mostly signed with a token that other sessions use, or with one that has just been issued.
// Those are tried before it waits for a search, so no flood of wrong signatures delays it.

// likelySigners is how many of each kind are tried. Every wrong signature costs those tries too, outside the searches' one core.
const likelySigners = 16

// LikelySigner returns the token that made a signature, be it in force or not, if that is one of those. It does not wait.
func LikelySigner(s *Store, signature *sigv4.Signature) *Signer {
	signer := signerAmong(signature, s.signers.lately()...)
	if signer != nil {
		s.signers.noteFound(signer)
	} else { // not noted, or a launcher's tokens for one task each would push out those that are shared
		all := s.signers.list.Load().all
		signer = signerAmong(signature, all[max(0, len(all)-likelySigners):]...)
	}
	if signer != nil {
		s.signers.note(signature.AccessKey, signer)
	}
	return signer
}

func (s *signers) lately() []*Signer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.foundLately
}

func (s *signers) noteFound(signer *Signer) {
	s.found.Store(signer)
	s.mu.Lock()
	defer s.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(s.foundLately), func(other *Signer) bool { return other.token == signer.token })
	s.foundLately = append(others[max(0, len(others)+1-likelySigners):], signer)
}
