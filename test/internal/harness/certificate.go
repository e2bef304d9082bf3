package harness

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
)

// WriteCertificate saves the self-signed certificate that package httptest has for 127.0.0.1.
func WriteCertificate(t *testing.T) config.TLS {
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate, directory := server.TLS.Certificates[0], t.TempDir()
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	RequireNoError(t, err)
	files := config.TLS{CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	RequireNoError(t, os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	RequireNoError(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return files
}
