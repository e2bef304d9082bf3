package topology

import "slices"

// Trust lists the credentials that the cluster has withdrawn. The directory commits it, and every node applies it with
// its next view. It is immutable. See docs/reference/keys.md.
type Trust struct {
	// Generation numbers the ticket key, and rises with every withdrawal of a certificate. From generation 1 on, nodes
	// refuse the certificates that all nodes of a role shared in earlier releases.
	Generation uint64 `json:"generation,omitempty"`
	// CertificatesRetiredAt is when generation 1 began without a revocation, in Unix seconds, or 0 if that is not known.
	CertificatesRetiredAt int64 `json:"certificates_retired_at,omitempty"`
	// RevokedIDs are sorted.
	RevokedIDs []string `json:"revoked,omitempty"`
	// HasRetiredStreamKeys refuses the compact publish tokens whose key relays held in earlier releases.
	HasRetiredStreamKeys bool `json:"retired_stream_keys,omitempty"`
}

// IsRevoked reports whether every certificate that names nodeID is refused.
func (t Trust) IsRevoked(nodeID string) bool {
	_, isFound := slices.BinarySearch(t.RevokedIDs, nodeID)
	return isFound
}

// AcceptsSharedCertificates reports whether a node may present a certificate that names only its role.
func (t Trust) AcceptsSharedCertificates() bool { return t.Generation == 0 }

// Merge returns the withdrawals of both t and other.
func (t Trust) Merge(other Trust) Trust {
	if !slices.Equal(t.RevokedIDs, other.RevokedIDs) {
		t.RevokedIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.RevokedIDs, other.RevokedIDs))))
	}
	t.Generation = max(t.Generation, other.Generation)
	t.CertificatesRetiredAt = max(t.CertificatesRetiredAt, other.CertificatesRetiredAt)
	t.HasRetiredStreamKeys = t.HasRetiredStreamKeys || other.HasRetiredStreamKeys
	return t
}
