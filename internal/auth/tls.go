package auth

import (
	"crypto/tls"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// NewServerConfig returns a TLS configuration that requires a client certificate of this cluster. The server must
// check GetPeer's role and CheckPeer for each operation.
func (k *Keys) NewServerConfig() *tls.Config {
	config := k.newConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, k.authorities
	config.SessionTicketsDisabled = true
	return config
}

// NewClientConfig returns a TLS configuration that accepts only a server of serverRole that passes CheckPeer.
func (k *Keys) NewClientConfig(serverRole topology.Role) *tls.Config {
	config := k.newConfig()
	config.ServerName, config.RootCAs = getServerName(serverRole), k.authorities
	config.VerifyConnection = func(state tls.ConnectionState) error { return k.CheckPeer(GetPeer(&state)) }
	return config
}

func (k *Keys) newConfig() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}
	if enrolled := k.enrollment; enrolled != nil {
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return enrolled.latest.Load(), nil }
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return enrolled.latest.Load(), nil }
	} else if k.HasCertificate() {
		config.Certificates = []tls.Certificate{k.certificate}
	}
	return config
}

// GetPeer returns the verified identity of a connection's peer, or the zero value.
func GetPeer(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	chain := state.VerifiedChains[0]
	identity := readIdentity(chain[0])
	isIssuedByReplica := len(chain) > 2
	isCloudRelay := identity.Role == topology.RoleRelay && identity.Tier == topology.TierCloud && !identity.IsShared()
	if isIssuedByReplica && !isCloudRelay {
		return Identity{}
	}
	return identity
}
