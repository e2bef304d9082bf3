package auth

import (
	"crypto/tls"
	"crypto/x509"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// nodeProtocol is the ALPN name by which a node asks a relay's public port for the relay's cluster certificate. It is
// never negotiated, so a proxy ignores it.
const nodeProtocol = "vokalo-node/1"

// AddNodeCertificate makes public, which has GetCertificate or is nil, present the cluster certificate to clients that
// use NewPublicClientConfig. It returns public.
func (k *Keys) AddNodeCertificate(public *tls.Config) *tls.Config {
	if public == nil {
		return nil
	}
	getPublicCertificate := public.GetCertificate
	public.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		switch {
		case !slices.Contains(hello.SupportedProtos, nodeProtocol) || !k.HasCertificate():
			return getPublicCertificate(hello)
		case k.enrollment != nil:
			return k.enrollment.latest.Load(), nil
		}
		return &k.certificate, nil
	}
	return public
}

// NewPublicClientConfig returns a TLS configuration for the public port of the relay at host. It accepts a relay's
// cluster certificate that passes CheckPeer, or a certificate for host from an authority that the system trusts.
func (k *Keys) NewPublicClientConfig(host string) *tls.Config {
	verifyConnection := func(state tls.ConnectionState) (err error) {
		leaf, intermediates := state.PeerCertificates[0], x509.NewCertPool()
		for _, certificate := range state.PeerCertificates[1:] {
			intermediates.AddCert(certificate)
		}
		clusterOptions := x509.VerifyOptions{DNSName: getServerName(topology.RoleRelay), Roots: k.authorities, Intermediates: intermediates}
		if state.VerifiedChains, err = leaf.Verify(clusterOptions); err == nil {
			return k.CheckPeer(GetPeer(&state))
		}
		_, err = leaf.Verify(x509.VerifyOptions{DNSName: host, Intermediates: intermediates})
		return err
	}
	// InsecureSkipVerify leaves the whole verification to verifyConnection.
	return &tls.Config{ServerName: host, NextProtos: []string{"http/1.1", nodeProtocol}, InsecureSkipVerify: true, VerifyConnection: verifyConnection}
}
