// Package webrtcinput accepts WebRTC senders on one port, by UDP or TCP, and presents each as a media.Source.
// It is an ICE lite agent: it uses no STUN server, and sends only to addresses from which a sender has reached it.
package webrtcinput

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"
)

const (
	// socketBufferSize is requested for the one UDP socket that all senders share. net.core.rmem_max limits it.
	socketBufferSize = 16 << 20
	// A TCP connection must name a session within bindTimeout. It holds tcpReadQueueLength packets and
	// tcpWriteBufferSize bytes of feedback.
	bindTimeout        = 3 * time.Second
	tcpReadQueueLength = 64
	tcpWriteBufferSize = 64 << 10

	keepaliveInterval      = 2 * time.Second
	handshakeRetryInterval = 250 * time.Millisecond
	replayWindowLength     = 2048
)

// Listener has the sockets and the certificate that all peers share.
type Listener struct {
	settings    webrtc.SettingEngine
	certificate webrtc.Certificate
	addresses   []netip.AddrPort
	udp         ice.UDPMux
	tcp         ice.TCPMux
}

// NewListener takes over both sockets, which have the same port. Senders are told to reach them at publicAddresses.
func NewListener(udp *net.UDPConn, tcp net.Listener, publicAddresses []netip.AddrPort) (*Listener, error) {
	certificate, err := createCertificate()
	if err != nil {
		return nil, err
	}
	udp.SetReadBuffer(socketBufferSize) // a smaller buffer costs only retransmissions
	loggers := &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}
	l := &Listener{certificate: *certificate, addresses: publicAddresses}
	l.udp = newFamilyMux(ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: udp, Logger: loggers.NewLogger("udp")}))
	l.tcp = ice.NewTCPMuxDefault(ice.TCPMuxParams{
		Listener: tcp, Logger: loggers.NewLogger("tcp"),
		ReadBufferSize: tcpReadQueueLength, WriteBufferSize: tcpWriteBufferSize,
		FirstStunBindTimeout: bindTimeout, AliveDurationForConnFromStun: bindTimeout,
	})
	settings := &l.settings
	settings.LoggerFactory = loggers
	settings.SetLite(true)
	settings.SetICEUDPMux(l.udp)
	settings.SetICETCPMux(l.tcp)
	settings.SetNetworkTypes([]webrtc.NetworkType{
		webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6, webrtc.NetworkTypeTCP4, webrtc.NetworkTypeTCP6,
	})
	settings.DisableActiveTCP(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICETimeouts(idleTimeout, idleTimeout, keepaliveInterval) // the peer's own timeout comes first
	settings.SetFireOnTrackBeforeFirstRTP(true)
	settings.DisableMediaEngineCopy(true)
	// The default window of 64 packets would discard the retransmissions of a sender that has no stream for them.
	settings.SetSRTPReplayProtectionWindow(replayWindowLength)
	settings.SetSRTPProtectionProfiles(
		dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AEAD_AES_256_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	// ICE has already verified the sender's address, so DTLS needs no round trip for that.
	settings.SetDTLSInsecureSkipHelloVerify(true)
	settings.SetDTLSRetransmissionInterval(handshakeRetryInterval)
	return l, nil
}

// createCertificate returns one that outlasts the process. Senders trust it by its fingerprint in the answer.
func createCertificate() (*webrtc.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	return webrtc.NewCertificate(key, x509.Certificate{
		SerialNumber: big.NewInt(now.UnixNano()), Subject: pkix.Name{CommonName: "vokalo"},
		NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(10, 0, 0),
	})
}

// Close closes the sockets.
func (l *Listener) Close() error { return errors.Join(l.udp.Close(), l.tcp.Close()) }

// familyMux offers one local address of each IP version. With several, as many goroutines would share one sender's packets.
type familyMux struct {
	ice.UDPMux
	addresses []net.Addr
}

func newFamilyMux(mux ice.UDPMux) familyMux {
	all := mux.GetListenAddresses()
	var addresses []net.Addr
	for _, isIPv4 := range []bool{true, false} {
		index := slices.IndexFunc(all, func(address net.Addr) bool {
			ip := address.(*net.UDPAddr).IP
			return (ip.To4() != nil) == isIPv4 && !ip.IsLinkLocalUnicast()
		})
		if index >= 0 {
			addresses = append(addresses, all[index])
		}
	}
	return familyMux{mux, addresses}
}

func (m familyMux) GetListenAddresses() []net.Addr { return m.addresses }

// ResolveAddresses returns the addresses of hosts, which are names or IP addresses, with port.
func ResolveAddresses(ctx context.Context, hosts []string, port uint16) (addresses []netip.AddrPort, err error) {
	for _, host := range hosts {
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if err != nil {
			return nil, fmt.Errorf("resolve %q: %w", host, err)
		}
		for _, ip := range ips {
			addresses = append(addresses, netip.AddrPortFrom(ip.Unmap(), port))
		}
	}
	// Some senders try only the first candidate, and more networks have IPv4.
	slices.SortStableFunc(addresses, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return addresses, nil
}
