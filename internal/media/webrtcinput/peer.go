package webrtcinput

import (
	"errors"
	"fmt"
	"sync"

	"github.com/pion/interceptor"
	"github.com/pion/webrtc/v4"

	"github.com/vokalo-live/vokalo/internal/media"
)

// Peer is the connection of one sender, and a media.Source of what it sends.
type Peer struct {
	*source
	listener        *Listener
	connection      *webrtc.PeerConnection
	maxVideoBitrate uint64

	negotiationMutex sync.Mutex
	offer            *offer
	credentials      credentials // the sender's
	answer           string
}

// Accept answers an SDP offer. It asks the sender to keep its video under maxVideoBitrate, unless that is 0.
// The caller must close the peer. See ErrMalformed for the errors.
func (l *Listener) Accept(offerText string, maxVideoBitrate uint64) (peer *Peer, answer string, err error) {
	parsed, err := parseOffer(offerText)
	if err != nil {
		return nil, "", err
	}
	p := &Peer{listener: l, maxVideoBitrate: maxVideoBitrate, offer: parsed, credentials: parseCredentials(offerText)}
	p.source = newSource(parsed.description)
	settings := l.settings
	settings.BufferFactory = p.source.openStream
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(parsed.engine),
		webrtc.WithInterceptorRegistry(&interceptor.Registry{}))
	configuration := webrtc.Configuration{Certificates: []webrtc.Certificate{l.certificate}}
	if p.connection, err = api.NewPeerConnection(configuration); err != nil {
		return nil, "", err
	}
	p.source.writeFeedback = p.connection.WriteRTCP
	p.connection.OnConnectionStateChange(p.handleStateChange)
	if err := p.negotiate(); err != nil {
		p.Close()
		return nil, "", err
	}
	return p, p.answer, nil
}

func (p *Peer) handleStateChange(state webrtc.PeerConnectionState) {
	switch state {
	case webrtc.PeerConnectionStateClosed:
		p.End()
	case webrtc.PeerConnectionStateFailed:
		p.Abort(errors.New("the WebRTC connection failed"))
	}
}

// negotiate sets p.answer.
func (p *Peer) negotiate() error {
	text, err := p.offer.session.Marshal()
	if err == nil {
		err = p.connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: string(text)})
	}
	if err != nil {
		return fmt.Errorf("%w: %.200s", ErrMalformed, err)
	}
	answer, err := p.connection.CreateAnswer(nil)
	if err != nil {
		return media.NewInputError("the offer cannot be answered: %.200s", err)
	}
	gathered := webrtc.GatheringCompletePromise(p.connection)
	if err := p.connection.SetLocalDescription(answer); err != nil {
		return media.NewInputError("the offer cannot be answered: %.200s", err)
	}
	<-gathered // it only registers with the listener's sockets
	p.answer, err = completeAnswer(answer.SDP, p.listener.addresses, p.maxVideoBitrate)
	return err
}

// GetICESession returns a value that changes with each ICE restart.
func (p *Peer) GetICESession() string {
	p.negotiationMutex.Lock()
	defer p.negotiationMutex.Unlock()
	return parseCredentials(p.answer).fragment
}

// UpdateICE takes an SDP fragment (RFC 8840). One with new credentials restarts ICE, and gets a fragment in return.
// Its candidates are not needed, since the sender's own checks reveal its addresses.
func (p *Peer) UpdateICE(fragment string) (answerFragment string, err error) {
	p.negotiationMutex.Lock()
	defer p.negotiationMutex.Unlock()
	next := parseCredentials(fragment)
	if next.fragment == "" || next.fragment == p.credentials.fragment {
		return "", nil
	} else if next.password == "" {
		return "", fmt.Errorf("%w: an ICE restart needs a=ice-pwd", ErrMalformed)
	}
	p.offer.setCredentials(next)
	if err := p.negotiate(); err != nil {
		return "", err
	}
	p.credentials = next
	return extractFragment(p.answer), nil
}

// Close ends the connection, and makes ReadSample fail unless it has ended.
func (p *Peer) Close() {
	p.Abort(errors.New("the relay closed the WebRTC connection"))
	p.connection.Close()
}
