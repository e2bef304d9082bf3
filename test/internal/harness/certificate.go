package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
)

// WriteCertificate saves the self-signed certificate that package httptest has for 127.0.0.1.
func WriteCertificate(t *testing.T) config.TLS {
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate, directory := server.TLS.Certificates[0], t.TempDir()
	files := config.TLS{CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	writePair(t, files, certificate.Certificate[0], certificate.PrivateKey)
	return files
}

// ReplaceCertificate overwrites files with a self-signed certificate for 127.0.0.1 that lasts 90 days and expires at notAfter.
func ReplaceCertificate(t *testing.T, files config.TLS, notAfter time.Time) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	RequireNoError(t, err)
	template := &x509.Certificate{NotBefore: notAfter.Add(-90 * 24 * time.Hour), NotAfter: notAfter, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	RequireNoError(t, err)
	writePair(t, files, certificate, key)
}

func writePair(t *testing.T, files config.TLS, certificate []byte, privateKey any) {
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	RequireNoError(t, err)
	RequireNoError(t, os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	RequireNoError(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}
