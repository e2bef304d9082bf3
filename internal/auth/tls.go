package auth

import (
	"crypto/tls"
	"crypto/x509"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// A certificate's only name is its role, so the ordinary host name check
// verifies that a server has the role that the client expects.
func getServerName(role topology.Role) string { return string(role) + ".vokalo.invalid" }

func getRole(certificate *x509.Certificate) topology.Role {
	return topology.Role(certificate.Subject.CommonName)
}

// NewServerConfig returns a TLS configuration that requires a client
// certificate of this cluster. The server must check GetPeerRole for each operation.
func (k *Keys) NewServerConfig() *tls.Config {
	config := k.newConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, k.authorities
	config.SessionTicketsDisabled = true
	return config
}

// NewClientConfig returns a TLS configuration that accepts only a server of serverRole.
func (k *Keys) NewClientConfig(serverRole topology.Role) *tls.Config {
	config := k.newConfig()
	config.ServerName, config.RootCAs = getServerName(serverRole), k.authorities
	return config
}

func (k *Keys) newConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{k.certificate}, DynamicRecordSizingDisabled: true}
}

// GetPeerRole returns the verified role of a connection's peer, or "".
func GetPeerRole(state *tls.ConnectionState) topology.Role {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	return getRole(state.VerifiedChains[0][0])
}
