package state

import (
	"maps"
	"slices"
)

// maxIssueTimeLead is how many seconds ahead a stored issue time may stay. Such a revocation ends by itself, and
// lowering it would make tokens valid again.
const maxIssueTimeLead = 3600

// boundIssueTimes lowers to now the issue times from the future that releases up to 547cd82 accepted, and that would
// refuse every new token. The token that had such a time stays revoked.
func (s *State) boundIssueTimes(now int64) {
	s.HasBoundedIssueTimes = true
	bounded := map[string]Stream{}
	for name, stream := range s.Streams {
		if stream.RevokedAt > now+maxIssueTimeLead {
			stream.RevokedAt, stream.RevokedIssueTime = now, stream.RevokedAt
			bounded[name] = stream
		}
	}
	for _, name := range slices.Sorted(maps.Keys(bounded)) {
		s.setStream(name, bounded[name])
		s.appendCheckpointChange(checkpointChange{stream: name})
	}
}

// revokeTokens covers the token in use even if now is behind the clock of its issuer.
func (s *State) revokeTokens(stream *Stream, now int64) {
	if s.HasVersion(Version3) && stream.TokenIssuedAt > now+maxIssueTimeLead {
		if stream.RevokedIssueTime != stream.TokenIssuedAt {
			stream.EarlierRevokedIssueTime = stream.RevokedIssueTime
		}
		stream.TokenIssuedAt, stream.RevokedIssueTime = now, stream.TokenIssuedAt
	}
	stream.RevokedAt = max(stream.RevokedAt, now, stream.TokenIssuedAt)
}
