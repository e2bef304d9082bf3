package httpserver

import (
	"bytes"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/platform/libcrypto"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// reloadInterval is the least time between two reads of the certificate files.
const reloadInterval = time.Second

// Certificate is a listener's one or two certificates, which follow their files. A nil *Certificate stands for plain
// HTTP.
type Certificate struct {
	pairs  []*keyPair
	logger *slog.Logger

	mutex    sync.Mutex // held by the one handshake that reloads
	loadedAt time.Time
}

// keyPair is one certificate chain and its key.
type keyPair struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[tls.Certificate]
	content                  []byte // of both files, when current was loaded
	isFailing                bool
}

// LoadCertificate returns nil if files are not set. A renewed certificate is served within a second. While its files
// are unreadable or do not match, the previous one is served.
func LoadCertificate(files config.TLS, logger *slog.Logger) (*Certificate, error) {
	if files == (config.TLS{}) {
		return nil, nil
	}
	c := &Certificate{logger: logger, loadedAt: time.Now()}
	c.pairs = []*keyPair{{certificateFile: files.CertificateFile, keyFile: files.KeyFile}}
	if files.SecondCertificateFile != "" {
		c.pairs = append(c.pairs, &keyPair{certificateFile: files.SecondCertificateFile, keyFile: files.SecondKeyFile})
	}
	for _, pair := range c.pairs {
		if _, err := pair.load(logger); err != nil {
			return nil, err
		}
	}
	return c, nil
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
	return &tls.Config{GetCertificate: c.selectCertificate, DynamicRecordSizingDisabled: true}
}

// ListLeaves returns the certificates that handshakes would present now.
func (c *Certificate) ListLeaves() (leaves []*x509.Certificate) {
	for _, certificate := range c.listCertificates() {
		leaves = append(leaves, certificate.Leaf)
	}
	return leaves
}

// ListFaults checks the validity period of each of ListLeaves.
func (c *Certificate) ListFaults(now time.Time) (faults []topology.Fault) {
	if c == nil {
		return nil
	}
	for _, leaf := range c.ListLeaves() {
		faults = append(faults, auth.ListCertificateFaults("an HTTPS certificate", leaf, now)...)
	}
	return faults
}

// selectCertificate returns the certificate with the cheapest signature among those that the client supports.
func (c *Certificate) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificates := c.listCertificates()
	if len(certificates) == 1 {
		return certificates[0], nil
	}
	if certificates[0].Leaf.PublicKeyAlgorithm == x509.RSA {
		slices.Reverse(certificates)
	}
	if hello.SupportsCertificate(certificates[0]) != nil && hello.SupportsCertificate(certificates[1]) == nil {
		return certificates[1], nil
	}
	return certificates[0], nil
}

func (c *Certificate) listCertificates() []*tls.Certificate {
	if c.mutex.TryLock() {
		defer c.mutex.Unlock()
		if time.Since(c.loadedAt) >= reloadInterval {
			c.reloadPairs()
		}
	}
	certificates := make([]*tls.Certificate, len(c.pairs))
	for index, pair := range c.pairs {
		certificates[index] = pair.current.Load()
	}
	return certificates
}

func (c *Certificate) reloadPairs() {
	c.loadedAt = time.Now()
	for _, pair := range c.pairs {
		isChanged, err := pair.load(c.logger)
		if err != nil && !pair.isFailing {
			c.logger.Warn("cannot reload the certificate; serving the previous one",
				"file", pair.certificateFile, "error", err)
		} else if isChanged {
			c.logger.Info("certificate reloaded",
				"file", pair.certificateFile, "expires", pair.current.Load().Leaf.NotAfter)
		}
		pair.isFailing = err != nil
	}
}

func (p *keyPair) load(logger *slog.Logger) (isChanged bool, err error) {
	chain, chainErr := os.ReadFile(p.certificateFile)
	key, keyErr := os.ReadFile(p.keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return false, err
	}
	content := slices.Concat(chain, key)
	if p.content != nil && bytes.Equal(content, p.content) {
		return false, nil
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return false, fmt.Errorf("%s and %s: %w", p.certificateFile, p.keyFile, err)
	}
	if rsaKey, isRSA := certificate.PrivateKey.(*rsa.PrivateKey); isRSA {
		if signer, err := libcrypto.NewRSASigner(rsaKey); err == nil {
			certificate.PrivateKey = signer
		} else {
			logger.Info("RSA handshakes take twice the CPU time without libcrypto", "file", p.keyFile, "error", err)
		}
	}
	p.content = content
	p.current.Store(&certificate)
	return true, nil
}
