package admin

import (
	"context"
	"encoding/json"
	"net/http"
)

// Trust says which credentials the cluster refuses, and which of an earlier release it still accepts.
type Trust struct {
	RevokedIDs                []string `json:"revoked"`
	AcceptsSharedCertificates bool     `json:"accepts_shared_certificates"`
	AcceptsSharedStreamKeys   bool     `json:"accepts_shared_stream_keys"`
	// SharedCertificateUsers are the running nodes that have no certificate of their own.
	SharedCertificateUsers []string `json:"shared_certificate_users,omitempty"`
}

// Withdrawal names credentials that the cluster must refuse from now on.
type Withdrawal struct {
	NodeID             string `json:"node,omitempty"`
	SharedCertificates bool   `json:"shared_certificates,omitempty"`
	SharedStreamKeys   bool   `json:"shared_stream_keys,omitempty"`
	// IsForced permits a NodeID that is not registered, and locks out the nodes with a shared certificate.
	IsForced bool `json:"force,omitempty"`
}

// GetTrust returns which credentials the cluster accepts.
func (c *Client) GetTrust(ctx context.Context) (Trust, error) {
	return callAPI[Trust](ctx, c, http.MethodGet, "/v1/trust", nil)
}

// WithdrawCredentials commits withdrawal. It cannot be undone.
func (c *Client) WithdrawCredentials(ctx context.Context, withdrawal Withdrawal) (Trust, error) {
	body, err := json.Marshal(withdrawal)
	if err != nil {
		return Trust{}, err
	}
	return callAPI[Trust](ctx, c, http.MethodPost, "/v1/trust/withdrawals", body)
}
