package cluster

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// certificateLifetime is that of a public authority's certificate, so that no expiry warning appears.
const certificateLifetime = 90 * 24 * time.Hour

// createCertificate writes the chain that this host's relays present, if the scenario has topology.tls.
func (c *Cluster) createCertificate() (err error) {
	if settings := c.Scenario.Topology.TLS; settings != nil {
		c.certificate, err = WriteCertificateChain(c.directory, settings.Key)
	}
	return err
}

// WriteCertificateChain saves in directory a certificate for 127.0.0.1, its intermediate and its key.
// The root signs the intermediate and is then discarded, so clients do not verify the chain.
func WriteCertificateChain(directory string, keyType scenario.KeyType) (config.TLS, error) {
	var chain, keyBytes []byte
	var issuer *x509.Certificate
	var issuerKey crypto.Signer
	for _, name := range []string{"root", "intermediate", "relay"} {
		key, err := generateKey(keyType)
		if err != nil {
			return config.TLS{}, fmt.Errorf("generate the %s key: %w", name, err)
		}
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "vokalo simulation " + name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(certificateLifetime),
			IsCA: name != "relay", BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if !template.IsCA {
			template.KeyUsage, template.IPAddresses = x509.KeyUsageDigitalSignature, []net.IP{net.IPv4(127, 0, 0, 1)}
		}
		if issuer == nil {
			issuer, issuerKey = template, key
			continue
		}
		certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
		if err == nil {
			keyBytes, err = x509.MarshalPKCS8PrivateKey(key)
		}
		if err != nil {
			return config.TLS{}, fmt.Errorf("create the %s certificate: %w", name, err)
		}
		chain = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), chain...)
		issuer, issuerKey = template, key
	}
	files := config.TLS{CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	return files, errors.Join(
		os.WriteFile(files.CertificateFile, chain, 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600))
}

func generateKey(keyType scenario.KeyType) (crypto.Signer, error) {
	if keyType == scenario.KeyRSA2048 {
		return rsa.GenerateKey(rand.Reader, 2048)
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}
