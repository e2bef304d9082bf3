package auth

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// A certificate is expiring in the last sixth of its lifetime, at most maxExpiryNotice. ACME clients renew with a third left.
const maxExpiryNotice = 14 * 24 * time.Hour

// ListCertificateFaults returns at most one fault about certificate's validity period. name is such as "an HTTPS certificate".
func ListCertificateFaults(name string, certificate *x509.Certificate, now time.Time) []topology.Fault {
	newFaults := func(kind topology.FaultKind, verb string, instant time.Time) []topology.Fault {
		return []topology.Fault{{Kind: kind, Detail: fmt.Sprintf("has %s that %s %s", name, verb, instant.UTC().Format(time.RFC3339))}}
	}
	switch notice := min(certificate.NotAfter.Sub(certificate.NotBefore)/6, maxExpiryNotice); {
	case now.After(certificate.NotAfter):
		return newFaults(topology.FaultCertificateInvalid, "expired at", certificate.NotAfter)
	case now.Add(clockTolerance).Before(certificate.NotBefore):
		return newFaults(topology.FaultCertificateInvalid, "is not valid until", certificate.NotBefore)
	case certificate.NotAfter.Sub(now) < notice:
		return newFaults(topology.FaultCertificateExpiring, "expires at", certificate.NotAfter)
	}
	return nil
}

// ListFaults checks the validity period of the node's certificate.
func (k *Keys) ListFaults(now time.Time) []topology.Fault {
	return ListCertificateFaults("a node certificate", k.certificate.Leaf, now)
}

// VerifyCertificate returns an error unless the node's certificate is valid at now and signed by one of its authorities.
func (k *Keys) VerifyCertificate(now time.Time) error {
	_, err := k.certificate.Leaf.Verify(x509.VerifyOptions{
		Roots: k.authorities, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	if err != nil {
		return fmt.Errorf("%s: %w", certificateFile, err)
	}
	return nil
}
