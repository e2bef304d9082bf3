package agent

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// tokenCheckTimeout bounds AuthorizePublisher, and tokenCheckHint is the retry hint after it.
	tokenCheckTimeout = 1500 * time.Millisecond
	tokenCheckHint    = time.Second
)

// LoadRelayKeys returns a relay's keys. At a cloud relay's first start, it waits until the directory
// has exchanged the launch token for a certificate, or ctx ends.
func LoadRelayKeys(ctx context.Context, settings config.Node, logger *slog.Logger) (*auth.Keys, error) {
	identity := auth.NewIdentity(settings.Describe(topology.RoleRelay))
	keys, err := auth.LoadNodeKeys(settings.KeyDirectory, identity)
	if err != nil || keys.HasCertificate() {
		return keys, err
	}
	return keys, keys.Enroll(settings.DataDirectory, func(publicKey ed25519.PublicKey) ([]byte, error) {
		if settings.Relay.LaunchToken == "" {
			return nil, errors.New("key_directory has no certificate, and VOKALO_LAUNCH_TOKEN is empty")
		}
		client := newLeaderClient(keys, settings.Replicas, logger)
		defer client.httpClient.CloseIdleConnections()
		request := protocol.EnrollRequest{NodeID: settings.ID, Token: settings.Relay.LaunchToken, PublicKey: publicKey}
		return client.requestCertificate(ctx, request)
	})
}

// requestCertificate asks the replicas in turn, since no heartbeat has found the leader yet.
func (c *leaderClient) requestCertificate(ctx context.Context, request protocol.EnrollRequest) ([]byte, error) {
	body, err := protocol.EncodeBody(request)
	if err != nil {
		return nil, err
	}
	for {
		for index := range c.replicas {
			var reply protocol.EnrollReply
			attemptContext, cancel := context.WithTimeout(ctx, roundTimeout)
			err = c.postBody(attemptContext, index, protocol.PathEnroll, body, &reply)
			cancel()
			if IsFinal(err) {
				return []byte(reply.Certificates), err
			}
		}
		c.logger.Warn("waiting for a certificate from the directory", "error", err)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(outageRetryInterval):
		}
	}
}

// renewCertificate takes protocol.HeartbeatReply.Certificates.
func (a *Agent) renewCertificate(chain string) {
	if chain == "" {
		return
	}
	if err := a.keys.RenewCertificate([]byte(chain)); err != nil {
		a.logger.Warn("cannot store the renewed certificate", "error", err)
	}
	a.enrollmentAuthority = a.keys.GetEnrollmentAuthority()
}

// AuthorizePublisher returns nil if token permits publishing stream. It asks the directory once about a compact token.
func (a *Agent) AuthorizePublisher(ctx context.Context, stream, token string) *wire.Refusal {
	_, err := a.keys.VerifyPublishToken(token, stream)
	if err == nil {
		return nil
	} else if !errors.Is(err, auth.ErrUnconfirmed) {
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()}
	}
	reply, err := a.requestTokenCheck(ctx, protocol.OpenRequest{Stream: stream, Token: token})
	if err != nil {
		return &wire.Refusal{
			Code: wire.CodeUnavailable, RetryAfterMillis: tokenCheckHint.Milliseconds(),
			Message: "the directory, which checks the publish token, is unavailable",
		}
	} else if !reply.IsValid {
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: reply.Refusal}
	}
	a.keys.ConfirmPublishToken(token, stream)
	return nil
}

// AuthorizeEncoder is AuthorizePublisher for a client that is accepted before it asks for a grant, so it also asks the
// directory whether token is revoked. Without an answer that is left to the grant.
func (a *Agent) AuthorizeEncoder(ctx context.Context, stream, token string) *wire.Refusal {
	if refusal := a.AuthorizePublisher(ctx, stream, token); refusal != nil {
		return refusal
	}
	if reply, err := a.requestTokenCheck(ctx, protocol.OpenRequest{Stream: stream, Token: token}); err == nil && reply.IsRevoked {
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: topology.ErrRevoked.Error()}
	}
	return nil
}

// CheckReconnection returns a refusal if an operator has ended the grant up to lastEpoch, or if another broadcaster has
// followed it and is on air. Only the directory knows the latter, so without its answer that is not refused.
func (a *Agent) CheckReconnection(ctx context.Context, stream, token string, lastEpoch uint32) *wire.Refusal {
	if view := a.GetView(); view != nil && view.Terminated[stream] >= lastEpoch {
		return &wire.Refusal{Code: wire.CodeEnded, Message: "an operator ended the broadcast"}
	}
	reply, err := a.requestTokenCheck(ctx, protocol.OpenRequest{Stream: stream, Token: token})
	if err == nil && reply.OnAirEpoch > lastEpoch {
		return &wire.Refusal{Code: wire.CodeSuperseded, Message: "a newer broadcast took over the stream"}
	}
	return nil
}

func (a *Agent) requestTokenCheck(ctx context.Context, request protocol.OpenRequest) (protocol.TokenReply, error) {
	var reply protocol.TokenReply
	ctx, cancel := context.WithTimeout(ctx, tokenCheckTimeout)
	defer cancel()
	err := a.client.sellerCalls.callLeader(ctx, protocol.PathCheckToken, request, &reply)
	return reply, err
}

// ticketKeyCache keeps the latest ticket keys on disk, so that a relay which restarts during a directory outage
// accepts its peers' tickets. The file name carries the format version.
type ticketKeyCache struct {
	path   string
	latest atomic.Pointer[auth.TicketKeys] // nil until the directory has sent some
}

func newTicketKeyCache(dataDirectory string) *ticketKeyCache {
	return &ticketKeyCache{path: filepath.Join(dataDirectory, "ticket-keys.v1")}
}

func (c *ticketKeyCache) loadInto(keys *auth.Keys) error {
	data, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	var cached auth.TicketKeys
	if err := json.Unmarshal(data, &cached); err != nil {
		return fmt.Errorf("%s: %w", c.path, err)
	}
	keys.SetTicketKeys(cached)
	keys.MergeVoucherKeys(cached)
	return nil
}

// applyTicketKeys takes the keys of a heartbeat's reply. The first replace the cached ones at once, which may have
// been withdrawn long ago.
func (a *Agent) applyTicketKeys(next auth.TicketKeys) {
	if len(next.Secrets) == 0 {
		return
	}
	a.keys.MergeVoucherKeys(next)
	if next.CDN != nil {
		a.keys.SetCDNTickets(next.CDN)
	}
	current := a.ticketKeys.latest.Load()
	switch {
	case current == nil, !a.IsActivated() && next.Generation < current.Generation: // a restore has lost revocations
		a.keys.SetTicketKeys(next)
	case next.Generation > current.Generation:
		a.keys.ReplaceTicketKeys(next)
		a.logger.Info("replacing the ticket key", "generation", next.Generation)
	case next.Generation < current.Generation || next.Equal(*current):
		return
	default: // a step of a rotation
		a.keys.SetTicketKeys(next)
	}
	a.ticketKeys.latest.Store(&next)
}

// listMissingVoucherKeys returns the relays that can hold an HLS playlist, and for which this relay has no voucher key.
func (a *Agent) listMissingVoucherKeys() (recipientIDs []string) {
	view := a.GetView()
	if view == nil || a.keys.Role != topology.RoleRelay || a.keys.IsShared() {
		return nil
	}
	for id, node := range view.Nodes {
		if node.Role == topology.RoleRelay && node.Tier != topology.TierCloud && !a.keys.HasVoucherKey(id) {
			recipientIDs = append(recipientIDs, id)
		}
	}
	return recipientIDs
}

// runTicketKeyWriter saves new ticket keys until ctx ends.
func (a *Agent) runTicketKeyWriter(ctx context.Context) {
	var saved *auth.TicketKeys
	a.followChanges(ctx, func() {
		latest := a.ticketKeys.latest.Load()
		if latest == saved {
			return
		}
		saved = latest
		data, err := json.Marshal(latest)
		if err := errors.Join(err, replaceFile(a.ticketKeys.path, data, true)); err != nil {
			a.logger.Warn("cannot cache the ticket key", "error", err)
		}
	})
}
