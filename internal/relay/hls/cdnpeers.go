package hls

import (
	"crypto/rand"
	"crypto/subtle"
	"net/netip"
	"sync"
	"time"
)

// Every viewer knows the CDN's URLs. A relay tells the CDN's addresses from theirs by requesting a secret name through the CDN.

const (
	// challengePrefix and a nonce are a name below the CDN's directory. Every relay refuses it, so the CDN tries each source.
	challengePrefix   = "challenge-"
	challengeInterval = time.Second
	// A verified address is forgotten after verifiedLifetime. maxVerifiedCount bounds their number.
	verifiedLifetime = time.Hour
	maxVerifiedCount = 1024
)

var challengeResponse = newUnavailableResponse("this name has no content")

// cdnPeers is the addresses from which the CDN is known to pull. It is safe for concurrent use.
type cdnPeers struct {
	mutex        sync.Mutex
	nonce        string // of the running challenge, or ""
	challengedAt instant
	verifiedAt   map[netip.Prefix]instant
}

// getPeerPrefix returns the addresses that count as one with peer.
func getPeerPrefix(peer netip.Addr) netip.Prefix {
	prefix, _ := peer.Unmap().Prefix(min(peer.Unmap().BitLen(), ipv6PrefixBits)) // the length is valid
	return prefix
}

func (p *cdnPeers) isVerified(peer netip.Addr, now instant) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	verifiedAt, isFound := p.verifiedAt[getPeerPrefix(peer)]
	return isFound && now-verifiedAt < verifiedLifetime
}

// checkNonce verifies peer if nonce is that of the running challenge.
func (p *cdnPeers) checkNonce(peer netip.Addr, nonce string, now instant) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nonce == "" || subtle.ConstantTimeCompare([]byte(nonce), []byte(p.nonce)) == 0 {
		return
	}
	if p.verifiedAt == nil || len(p.verifiedAt) >= maxVerifiedCount {
		p.verifiedAt = map[netip.Prefix]instant{}
	}
	p.verifiedAt[getPeerPrefix(peer)] = now
}

// startChallenge requests a new nonce from the CDN, unless it is too early for another. It does not block.
func (s *Server) startChallenge(current *session, now instant) {
	if s.FetchStatus == nil || s.CDNSecret != "" {
		return
	}
	p := &s.cdnPeers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nonce != "" || p.challengedAt != 0 && now-p.challengedAt < challengeInterval {
		return
	}
	nonce := rand.Text()
	p.nonce, p.challengedAt = nonce, now
	go func() {
		if directoryURL := s.Overflow.FormatURL(current.feed.stream, &current.feed.current.Load().status); directoryURL != "" {
			s.FetchStatus(directoryURL + challengePrefix + nonce)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.nonce = ""
	}()
}
