package webrtcinput

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media/rtpinput"
)

var simulcastOffer = strings.ReplaceAll(`v=0
o=- 1 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0
m=video 9 UDP/TLS/RTP/SAVPF 96 100 101 102 103
c=IN IP4 0.0.0.0
a=candidate:1 1 udp 1 127.0.0.1 9 typ host
a=ice-ufrag:abcd
a=ice-pwd:abcdefghijklmnopqrstuvwx
a=fingerprint:sha-256 `+strings.Repeat("AB:", 31)+`AB
a=setup:actpass
a=mid:0
a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01
a=extmap:4 urn:ietf:params:rtp-hdrext:sdes:mid
a=extmap:10 urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id
a=extmap:11 urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id
a=extmap:13 urn:3gpp:video-orientation
a=sendonly
a=rtcp-mux
a=rtpmap:96 VP8/90000
a=rtpmap:100 H264/90000
a=fmtp:100 packetization-mode=0;profile-level-id=42e01f
a=rtpmap:101 H264/90000
a=fmtp:101 packetization-mode=1;profile-level-id=f4001f
a=rtpmap:102 H264/90000
a=rtcp-fb:102 nack
a=rtcp-fb:102 nack pli
a=rtcp-fb:102 transport-cc
a=fmtp:102 packetization-mode=1;profile-level-id=640C1F
a=rtpmap:103 rtx/90000
a=fmtp:103 apt=102
a=rid:low send
a=rid:high send
a=simulcast:send low;high
`, "\n", "\r\n")

func startListener(t testing.TB) *Listener {
	udp, udpErr := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	tcp, tcpErr := net.Listen("tcp", "127.0.0.1:0")
	if udpErr != nil || tcpErr != nil {
		t.Fatal(udpErr, tcpErr)
	}
	listener, err := NewListener(udp, tcp, []netip.AddrPort{netip.MustParseAddrPort("203.0.113.7:8189")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestAnswerHasOneCodecTheLayersAndThePublicAddress(t *testing.T) {
	peer, answer, err := startListener(t).Accept(simulcastOffer, 900_000)
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	description := peer.offer.description
	expectedFormat := rtpinput.Format{
		PayloadType: 102, RepairPayloadType: 103, HasNACK: true, TransportSequenceID: 3, LayerID: 10, RepairedLayerID: 11,
	}
	if *description.Video != expectedFormat || !slices.Equal(description.Layers, []string{"low", "high"}) {
		t.Errorf("got the format %+v and the layers %q", description.Video, description.Layers)
	}
	for _, expected := range []string{
		"SAVPF 102 103\r\n", "a=ice-lite", "a=recvonly", "a=simulcast:recv low;high", "b=TIAS:900000",
		"a=rtcp-fb:102 nack pli", "a=rtcp-fb:102 transport-cc", "x-google-start-bitrate=900",
		" udp 2130706431 203.0.113.7 8189 typ host", " 203.0.113.7 8189 typ host tcptype passive",
	} {
		if !strings.Contains(answer, expected) {
			t.Errorf("the answer lacks %q:\n%s", expected, answer)
		}
	}
	if strings.Count(answer, "a=candidate") != 2 || strings.Contains(answer, "video-orientation") {
		t.Errorf("the answer has a local candidate or the orientation extension:\n%s", answer)
	}
	if remote := peer.connection.RemoteDescription().SDP; strings.Contains(remote, "a=candidate") {
		t.Errorf("the connection knows an address that the offer named:\n%s", remote)
	}
}

func FuzzAccept(f *testing.F) {
	f.Add(simulcastOffer, "a=ice-ufrag:efgh\r\na=ice-pwd:abcdefghijklmnopqrstuvwy\r\n")
	listener := startListener(f)
	f.Fuzz(func(t *testing.T, offer, fragment string) {
		peer, answer, err := listener.Accept(offer, 0)
		if err != nil {
			return
		}
		defer peer.Close()
		if !strings.Contains(answer, "203.0.113.7") {
			t.Errorf("the answer has no candidate:\n%s", answer)
		}
		peer.UpdateICE(fragment)
	})
}
