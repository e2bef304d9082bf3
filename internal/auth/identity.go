package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	certificateLifetime = 10 * 365 * 24 * time.Hour
	// cloudCertificateLifetime bounds the use of a terminated instance's disk, which nobody revokes.
	cloudCertificateLifetime = 30 * 24 * time.Hour
)

// Identity is what a certificate names.
type Identity struct {
	Role topology.Role
	// NodeID is empty for the admin, and in the certificate that all nodes of a role shared in earlier releases.
	NodeID string
	Tier   topology.Tier // of a relay with a NodeID
}

// NewIdentity returns the identity that node's certificate must name.
func NewIdentity(node topology.Node) Identity {
	identity := Identity{Role: node.Role, NodeID: node.ID}
	if node.Role == topology.RoleRelay {
		identity.Tier = node.Tier
	}
	return identity
}

// IsShared reports whether i stands for any node of its role.
func (i Identity) IsShared() bool { return i.NodeID == "" && i.Role != topology.RoleAdmin }

// MayActAs reports whether the holder of i may act as the node nodeID.
func (i Identity) MayActAs(nodeID string) bool { return i.IsShared() || i.NodeID == nodeID }

// Covers reports whether a certificate that names i entitles its holder to be other.
func (i Identity) Covers(other Identity) bool {
	return i == other || (i.IsShared() && i.Role == other.Role)
}

func (i Identity) String() string {
	switch {
	case i.NodeID == "":
		return fmt.Sprintf("role %q", i.Role)
	case i.Tier != "":
		return fmt.Sprintf("%s relay %q", i.Tier, i.NodeID)
	}
	return fmt.Sprintf("%s %q", i.Role, i.NodeID)
}

// A certificate's only host name is its role, so the ordinary host name check verifies that a server has the role
// that the client expects.
func getServerName(role topology.Role) string { return string(role) + ".vokalo.invalid" }

func readIdentity(certificate *x509.Certificate) Identity {
	subject := certificate.Subject
	identity := Identity{Role: topology.Role(subject.CommonName), NodeID: subject.SerialNumber}
	if len(subject.OrganizationalUnit) > 0 {
		identity.Tier = topology.Tier(subject.OrganizationalUnit[0])
	}
	return identity
}

// issuer is a certificate that may sign others: the authority's, or for cloud relays a directory replica's.
type issuer struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// issueCertificate returns the DER of a certificate that binds publicKey to identity.
func (i issuer) issueCertificate(identity Identity, publicKey ed25519.PublicKey) ([]byte, error) {
	subject := pkix.Name{CommonName: string(identity.Role), SerialNumber: identity.NodeID}
	if identity.Tier != "" {
		subject.OrganizationalUnit = []string{string(identity.Tier)}
	}
	template := newCertificateTemplate(subject)
	template.DNSNames = []string{getServerName(identity.Role)}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if identity.Tier == topology.TierCloud {
		template.NotAfter = time.Now().Add(cloudCertificateLifetime)
	}
	if identity.Role == topology.RoleDirectory {
		permitIssuing(template)
		template.MaxPathLenZero = true
	}
	return x509.CreateCertificate(rand.Reader, template, i.certificate, publicKey, i.key)
}

func newCertificateTemplate(subject pkix.Name) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: subject, NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(certificateLifetime),
	}
}

func permitIssuing(template *x509.Certificate) {
	template.IsCA = true
	template.BasicConstraintsValid = true
	template.KeyUsage |= x509.KeyUsageCertSign
}
