package auth

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// runHandshake returns the client's result.
func runHandshake(t *testing.T, client, server *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer socket.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	go accepted.(*tls.Conn).Handshake()
	return tls.Client(socket, client).Handshake()
}

func TestRelayVerifiesAPublicPortByTheClusterCertificate(t *testing.T) {
	cluster, root := createKeyring(t)
	foreign, _ := createKeyring(t)
	newPublicConfig := func() *tls.Config { // with a certificate of a private authority
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &foreign.relay.certificate, nil }
		return &tls.Config{GetCertificate: getCertificate, NextProtos: []string{"h2", "http/1.1"}}
	}
	peer := issueAndLoad(t, root, edgeIdentity).AddNodeCertificate(newPublicConfig())
	client := cluster.relay.NewPublicClientConfig("127.0.0.1")
	requireNoError(t, runHandshake(t, client, peer))
	if err := runHandshake(t, foreign.relay.NewClientConfig(topology.RoleRelay), peer); err != nil {
		t.Errorf("a client of the private authority got %v, expected the public certificate", err)
	}
	cluster.relay.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{edgeIdentity.NodeID}})
	for name, server := range map[string]*tls.Config{
		"an untrusted certificate": newPublicConfig(),
		"an origin":                cluster.origin.AddNodeCertificate(newPublicConfig()),
		"a revoked relay":          peer,
	} {
		if runHandshake(t, client, server) == nil {
			t.Errorf("the client accepted %s", name)
		}
	}
}
