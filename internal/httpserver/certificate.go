package httpserver

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
)

// reloadInterval is the least time between two reads of the certificate files.
const reloadInterval = time.Second

type certificateCache struct {
	files   config.TLS
	logger  *slog.Logger
	current atomic.Pointer[tls.Certificate]

	mutex     sync.Mutex // held by the one handshake that reloads
	loadedAt  time.Time
	isFailing bool
}

// NewTLSConfig returns a server configuration for files, or nil if they are not set. A renewed certificate is served
// within a second. While the files are unreadable or do not match, the previous certificate is served.
func NewTLSConfig(files config.TLS, logger *slog.Logger) (*tls.Config, error) {
	if files == (config.TLS{}) {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	cache := &certificateCache{files: files, logger: logger, loadedAt: time.Now()}
	cache.current.Store(&certificate)
	return &tls.Config{GetCertificate: cache.getCertificate, DynamicRecordSizingDisabled: true}, nil
}

func (c *certificateCache) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if c.mutex.TryLock() {
		defer c.mutex.Unlock()
		if time.Since(c.loadedAt) >= reloadInterval {
			c.reloadCertificate()
		}
	}
	return c.current.Load(), nil
}

func (c *certificateCache) reloadCertificate() {
	certificate, err := tls.LoadX509KeyPair(c.files.CertificateFile, c.files.KeyFile)
	switch {
	case err != nil && !c.isFailing:
		c.logger.Warn("cannot reload the certificate; serving the previous one", "file", c.files.CertificateFile, "error", err)
	case err == nil && !c.current.Swap(&certificate).Leaf.Equal(certificate.Leaf):
		c.logger.Info("certificate reloaded", "file", c.files.CertificateFile, "expires", certificate.Leaf.NotAfter)
	}
	c.loadedAt, c.isFailing = time.Now(), err != nil
}
