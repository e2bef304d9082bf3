package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func writeCertificate(t *testing.T, keyType scenario.KeyType) config.TLS {
	files, err := cluster.WriteCertificateChain(t.TempDir(), keyType)
	requireNoError(t, err)
	return files
}

func TestCertificateReload(t *testing.T) {
	files, renewed := writeCertificate(t, scenario.KeyECDSA), writeCertificate(t, scenario.KeyRSA2048)
	testutil.RunInBubble(t, func(t *testing.T) {
		certificate, err := LoadCertificate(files, logger)
		requireNoError(t, err)
		for _, step := range []struct {
			source, target string
			expected       x509.PublicKeyAlgorithm
		}{
			{renewed.CertificateFile, files.CertificateFile, x509.ECDSA}, // the files do not match now
			{renewed.KeyFile, files.KeyFile, x509.RSA},
		} {
			requireNoError(t, os.Rename(step.source, step.target))
			time.Sleep(reloadInterval)
			if algorithm := certificate.ListLeaves()[0].PublicKeyAlgorithm; algorithm != step.expected {
				t.Errorf("after %s changed, the key is %v, expected %v", step.target, algorithm, step.expected)
			}
		}
	})
}

func TestClientGetsECDSAUnlessItSupportsOnlyRSA(t *testing.T) {
	ecdsaFiles, rsaFiles := writeCertificate(t, scenario.KeyECDSA), writeCertificate(t, scenario.KeyRSA2048)
	for _, order := range [][2]config.TLS{{ecdsaFiles, rsaFiles}, {rsaFiles, ecdsaFiles}} {
		files := order[0]
		files.SecondCertificateFile, files.SecondKeyFile = order[1].CertificateFile, order[1].KeyFile
		serverConfig, err := NewTLSConfig(files, logger)
		requireNoError(t, err)
		for expected, clientConfig := range map[x509.PublicKeyAlgorithm]*tls.Config{
			x509.ECDSA: {InsecureSkipVerify: true},
			x509.RSA: {
				InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12,
				CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256},
			},
		} {
			clientEnd, serverEnd := net.Pipe()
			go tls.Server(serverEnd, serverConfig).Handshake()
			client := tls.Client(clientEnd, clientConfig)
			requireNoError(t, client.Handshake())
			clientEnd.Close()
			if algorithm := client.ConnectionState().PeerCertificates[0].PublicKeyAlgorithm; algorithm != expected {
				t.Errorf("the certificate's key is %v, expected %v", algorithm, expected)
			}
		}
	}
}
