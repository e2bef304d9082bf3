package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// reloadInterval is the least time between two reads of the certificate files.
const reloadInterval = time.Second

// Certificate is a listener's certificate, which follows its files. A nil *Certificate stands for plain HTTP.
type Certificate struct {
	files   config.TLS
	logger  *slog.Logger
	current atomic.Pointer[tls.Certificate]

	mutex     sync.Mutex // held by the one handshake that reloads
	loadedAt  time.Time
	isFailing bool
}

// LoadCertificate returns nil if files are not set. A renewed certificate is served within a second. While the files
// are unreadable or do not match, the previous certificate is served.
func LoadCertificate(files config.TLS, logger *slog.Logger) (*Certificate, error) {
	if files == (config.TLS{}) {
		return nil, nil
	}
	loaded, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	certificate := &Certificate{files: files, logger: logger, loadedAt: time.Now()}
	certificate.current.Store(&loaded)
	return certificate, nil
}

// NewTLSConfig is LoadCertificate followed by Certificate.NewConfig.
func NewTLSConfig(files config.TLS, logger *slog.Logger) (*tls.Config, error) {
	certificate, err := LoadCertificate(files, logger)
	return certificate.NewConfig(), err
}

// NewConfig returns a server configuration, or nil for plain HTTP.
func (c *Certificate) NewConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetCertificate: c.getCertificate, DynamicRecordSizingDisabled: true}
}

// GetLeaf returns the certificate that a handshake would present now.
func (c *Certificate) GetLeaf() *x509.Certificate {
	current, _ := c.getCertificate(nil)
	return current.Leaf
}

// ListFaults checks the validity period of GetLeaf.
func (c *Certificate) ListFaults(now time.Time) []topology.Fault {
	if c == nil {
		return nil
	}
	return auth.ListCertificateFaults("an HTTPS certificate", c.GetLeaf(), now)
}

func (c *Certificate) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if c.mutex.TryLock() {
		defer c.mutex.Unlock()
		if time.Since(c.loadedAt) >= reloadInterval {
			c.reloadCertificate()
		}
	}
	return c.current.Load(), nil
}

func (c *Certificate) reloadCertificate() {
	certificate, err := tls.LoadX509KeyPair(c.files.CertificateFile, c.files.KeyFile)
	switch {
	case err != nil && !c.isFailing:
		c.logger.Warn("cannot reload the certificate; serving the previous one", "file", c.files.CertificateFile, "error", err)
	case err == nil && !c.current.Swap(&certificate).Leaf.Equal(certificate.Leaf):
		c.logger.Info("certificate reloaded", "file", c.files.CertificateFile, "expires", certificate.Leaf.NotAfter)
	}
	c.loadedAt, c.isFailing = time.Now(), err != nil
}
