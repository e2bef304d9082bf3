package audit

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// createCertificate writes a self-signed certificate for the IP address host, sets c.tlsConfig to trust it, and returns the relays' settings.
func (c *cluster) createCertificate(host string) (relaySettings string) {
	var key crypto.Signer
	var err error
	if c.hasCostlyHandshakes {
		key, err = rsa.GenerateKey(rand.Reader, 2048)
	} else {
		key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	c.requireNoError(err)
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.ParseIP(host)}}
	template.Subject.CommonName = host // OpenSSL finds no issuer for an empty name
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	c.requireNoError(err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	c.requireNoError(err)
	certificatePath, keyPath := c.getCertificatePath(), filepath.Join(c.directory, "public.key")
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	c.requireNoError(os.WriteFile(certificatePath, certificatePEM, 0o600))
	c.requireNoError(os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	c.tlsConfig = &tls.Config{ServerName: host, RootCAs: x509.NewCertPool()}
	if !c.hasCostlyHandshakes {
		c.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(certificatePEM)
	return fmt.Sprintf("\n  tls:\n    certificate_file: %q\n    key_file: %q", certificatePath, keyPath)
}

func (c *cluster) getCertificatePath() string { return filepath.Join(c.directory, "public.crt") }

// formatResumeURL returns the default of docs/guides/deployment.md: the public port plus 1000.
func formatResumeURL(relay *node) string {
	address := netip.MustParseAddrPort(strings.TrimPrefix(relay.publicURL, "https://"))
	return "https://" + netip.AddrPortFrom(address.Addr(), address.Port()+1000).String()
}
