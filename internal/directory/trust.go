package directory

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// sharedKeyUsers has the nodes that have recently presented a shared certificate.
type sharedKeyUsers struct {
	mutex   sync.Mutex
	heardAt map[string]time.Time
}

// recordCall notes that the node name has called with peer's certificate.
func (u *sharedKeyUsers) recordCall(name string, peer auth.Identity) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !peer.IsShared() {
		delete(u.heardAt, name)
		return
	}
	if u.heardAt == nil {
		u.heardAt = map[string]time.Time{}
	}
	u.heardAt[name] = time.Now()
}

func (u *sharedKeyUsers) listNames() []string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.heardAt, func(_ string, heardAt time.Time) bool {
		return time.Since(heardAt) > leader.LeaseDuration
	})
	return slices.Sorted(maps.Keys(u.heardAt))
}

func (t *term) serveTrust(*http.Request) (any, error) {
	t.mutex.Lock()
	trust := t.state.Trust
	t.mutex.Unlock()
	hasSharedKeys := t.keys.HasSharedSecret() || t.keys.IsShared()
	reply := admin.Trust{
		RevokedIDs:                append([]string{}, trust.RevokedIDs...),
		AcceptsSharedCertificates: hasSharedKeys && trust.AcceptsSharedCertificates(),
		AcceptsSharedStreamKeys:   hasSharedKeys && !trust.HasRetiredStreamKeys,
		SharedCertificateUsers:    t.sharedKeyUsers.listNames(),
	}
	if t.keys.IsShared() {
		reply.SharedCertificateUsers = append(reply.SharedCertificateUsers, t.settings.ID)
	}
	return reply, nil
}

func (t *term) serveWithdrawal(request *http.Request) (any, error) {
	var asked admin.Withdrawal
	if err := decodeAdminBody(request, &asked); err != nil {
		return nil, err
	}
	if err := t.checkWithdrawal(asked); err != nil {
		return nil, err
	}
	withdrawal := state.Withdrawal{
		NodeID: asked.NodeID, MayBeUnknown: asked.IsForced,
		SharedCertificates: asked.SharedCertificates, SharedStreamKeys: asked.SharedStreamKeys,
	}
	t.mutex.Lock()
	if t.state.HasVersion(state.Version3) {
		withdrawal.At = time.Now().Unix()
	}
	t.mutex.Unlock()
	if err := t.executeRequest(request, state.Command{Withdraw: &withdrawal}); err != nil {
		return nil, err
	}
	t.logger.Warn("credentials withdrawn by an operator", "node", asked.NodeID,
		"shared_certificates", asked.SharedCertificates, "shared_stream_keys", asked.SharedStreamKeys)
	return t.serveTrust(request)
}

// commitRecordedRetirements repeats those of this replica's keys that a restore from an older backup has undone.
func (t *term) commitRecordedRetirements(ctx context.Context) error {
	t.mutex.Lock()
	trust, isUpgraded := t.state.Trust, t.state.IsUpgraded()
	t.mutex.Unlock()
	withdrawal := state.Withdrawal{
		SharedCertificates: trust.AcceptsSharedCertificates() && !t.keys.Retirements.AcceptsSharedCertificates(),
		SharedStreamKeys:   !trust.HasRetiredStreamKeys && t.keys.Retirements.HasRetiredStreamKeys,
	}
	if !isUpgraded || withdrawal == (state.Withdrawal{}) {
		return nil
	}
	return t.execute(ctx, state.Command{Withdraw: &withdrawal})
}

// checkWithdrawal refuses one that would lock out running nodes, unless it is forced. It never locks out a replica.
func (t *term) checkWithdrawal(asked admin.Withdrawal) error {
	t.mutex.Lock()
	acceptsShared := t.state.Trust.AcceptsSharedCertificates()
	signsWithSharedKey := (acceptsShared || t.state.AwaitsCertificateRetirement) && t.keys.HasSharedSecret()
	t.mutex.Unlock()
	retiresCertificates := asked.NodeID != "" || asked.SharedCertificates
	users := slices.DeleteFunc(t.sharedKeyUsers.listNames(), func(name string) bool { return name == asked.NodeID })
	isReplica := func(replica admin.Replica) bool { return asked.NodeID != "" && replica.ID == asked.NodeID }
	switch {
	case !retiresCertificates && !asked.SharedStreamKeys:
		return fmt.Errorf("%w: expected node, shared_certificates or shared_stream_keys", state.ErrInvalid)
	case slices.ContainsFunc(t.listReplicas(), isReplica):
		return fmt.Errorf("%w: %q is a directory replica, which holds the cluster's keys; rotate them",
			state.ErrInvalid, asked.NodeID)
	case !retiresCertificates && signsWithSharedKey:
		return fmt.Errorf("%w: run `vokalo trust retire-certificates` first", state.ErrConflict)
	case !acceptsShared:
		return nil
	case t.keys.IsShared() || slices.ContainsFunc(users, isReplicaName):
		return fmt.Errorf("%w: a directory replica has the shared certificate; give it keys from `vokalo issue-keys`",
			state.ErrConflict)
	case !t.keys.HasSharedSecret():
		return nil
	case t.getElapsed() < leader.LeaseDuration:
		return fmt.Errorf("%w: the new leader has not heard from every node yet", state.ErrUnavailable)
	case len(users) > 0 && !asked.IsForced:
		return fmt.Errorf("%w: this would lock out %d running nodes with the shared certificate, such as %q; "+
			"give them keys from `vokalo issue-keys`, or use --force", state.ErrConflict, len(users), users[0])
	}
	return nil
}

// signTrustFor returns protocol.HeartbeatReply.SignedTrust.
func (t *term) signTrustFor(heartbeat *protocol.Heartbeat) (string, error) {
	token, generation, err := t.keys.SignTrust()
	if generation == heartbeat.TrustGeneration && !heartbeat.NeedsSignedTrust {
		return "", err
	}
	return token, err
}

// replicaName stands for any other replica in sharedKeyUsers. No node ID has a space.
const replicaName = "a directory replica"

func isReplicaName(name string) bool { return name == replicaName }

// maxEnrollBodyBytes is below what gzip needs to expand to a megabyte.
const maxEnrollBodyBytes = 768

// serveEnroll bounds the request's size and time, since anybody can send it.
func (s *server) serveEnroll(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestTimeout)) // HTTP/1 and 2 support it
	request.Body = http.MaxBytesReader(writer, request.Body, maxEnrollBodyBytes)
	adaptNodeCall(s, (*term).handleEnroll).ServeHTTP(writer, request)
}

// handleEnroll needs no certificate: the launch token authenticates the caller.
func (t *term) handleEnroll(ctx context.Context, _ auth.Identity, request *protocol.EnrollRequest) (any, error) {
	if !t.keys.IsLaunchToken(request.Token, request.NodeID) {
		return nil, fmt.Errorf("%w: the launch token was not issued for instance %.80q",
			leader.ErrForbidden, request.NodeID)
	}
	if size := len(request.PublicKey); size != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%w: public_key has %d bytes, expected %d", state.ErrInvalid, size, ed25519.PublicKeySize)
	}
	chain, err := t.keys.IssueCloudCertificate(request.NodeID, request.PublicKey)
	if err == nil {
		enrollment := &state.Enrollment{NodeID: request.NodeID, PublicKey: request.PublicKey}
		err = t.execute(ctx, state.Command{Enroll: enrollment})
	}
	if err != nil {
		t.logger.Warn("instance not enrolled", "node", request.NodeID, "error", err)
		return nil, err
	}
	return protocol.EnrollReply{Certificates: string(chain)}, nil
}

// renewCertificate returns protocol.HeartbeatReply.Certificates. It certifies only the key that a launch token was
// spent on, so a certificate that was forged with a replica's stolen key does not outlast a rotation.
func (t *term) renewCertificate(heartbeat *protocol.Heartbeat) string {
	if !t.keys.IsOtherAuthority(heartbeat.EnrollmentAuthority) {
		return ""
	}
	t.mutex.Lock()
	key := cmp.Or(t.state.Nodes[heartbeat.NodeID], new(state.Node)).EnrolledKey
	t.mutex.Unlock()
	if key == nil {
		return ""
	}
	chain, err := t.keys.IssueCloudCertificate(heartbeat.NodeID, key)
	if err != nil {
		t.logger.Warn("certificate not renewed", "node", heartbeat.NodeID, "error", err)
		return ""
	}
	return string(chain)
}

// findIssueTime returns the issue time of the request's publish token, which it verifies. A relay with the shared
// certificate is believed instead, as in the release from which it has it: that sends no token.
func (t *term) findIssueTime(peer auth.Identity, request *protocol.OpenRequest) (int64, error) {
	if peer.IsShared() && t.keys.IsInFuture(request.TokenIssuedAt, time.Now()) {
		return 0, errors.Join(topology.ErrRevoked, auth.ErrFutureIssueTime)
	} else if peer.IsShared() {
		return request.TokenIssuedAt, nil
	}
	right, err := t.keys.VerifyPublishToken(request.Token, request.Stream)
	if err != nil {
		return 0, errors.Join(topology.ErrRevoked, err)
	}
	return right.IssuedAt.Unix(), nil
}

func checkCaller(peer auth.Identity, nodeID string) error {
	if !peer.MayActAs(nodeID) {
		return fmt.Errorf("%w: the certificate of %v cannot act as node %q", leader.ErrForbidden, peer, nodeID)
	}
	return nil
}

// checkActivation refuses a process that its certificate does not name, or whose node is running elsewhere.
func (t *term) checkActivation(ctx context.Context, peer auth.Identity, heartbeat *protocol.Heartbeat) error {
	claimed := auth.NewIdentity(*heartbeat.Activate)
	if !peer.Covers(claimed) {
		return fmt.Errorf("%w: the certificate of %v cannot activate %v", leader.ErrForbidden, peer, claimed)
	}
	if t.keys.IsShared() && !peer.IsShared() && peer.Role == topology.RoleRelay {
		return fmt.Errorf("%w: the leader %q has the shared certificate, and so no ticket key for %v; "+
			"give the replicas keys from `vokalo issue-keys` first", state.ErrUnavailable, t.settings.ID, peer)
	}
	holdsAddress := heartbeat.HoldsAddress && t.getElapsed() < leader.FirstLeaseDuration && isCallFrom(ctx, heartbeat.Activate.Address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.state.Nodes[heartbeat.NodeID]
	if node == nil && heartbeat.IsNewProcess && t.tracker.AwaitsRunningNodes(t.state, peer.Role, t.getElapsed()) {
		return fmt.Errorf("%w: a running process of node %q may yet register with the restored directory", state.ErrUnavailable, heartbeat.NodeID)
	}
	if node == nil || node.BootID == heartbeat.BootID {
		return nil
	}
	session := t.tracker.GetSession(node)
	hasExited := slices.Contains(heartbeat.ExitedBootIDs, node.BootID) || holdsAddress && node.Address == heartbeat.Activate.Address
	mayBeSearching := (session == nil || !session.Reported) && !hasExited
	if mayBeSearching && node.Alive && node.State != topology.StateSealed && t.getElapsed() < leader.FirstLeaseDuration {
		t.deferredAt[node.ID] = t.getElapsed()
		return fmt.Errorf("%w: the previous process of node %q may still be searching for this leader", state.ErrUnavailable, node.ID)
	}
	// A process that has exited has closed its connection, so a restart does not wait for the lease.
	if !session.IsLive(t.getElapsed()) || session.IsDisconnected == nil || session.IsDisconnected.Load() {
		return nil
	}
	t.contestedAt[node.ID] = t.getElapsed()
	return fmt.Errorf("%w: another process is running as node %q", state.ErrUnavailable, node.ID)
}

// isCallFrom reports whether the request of ctx comes from the host of address.
func isCallFrom(ctx context.Context, address string) bool {
	caller, isKnown := ctx.Value(callerAddressKey{}).(*net.TCPAddr)
	return isKnown && caller.IP.Equal(protocol.LookUpIP(ctx, address))
}

// addDuplicateFault adds to a node's report that a second process has its certificate: one that checkActivation has
// refused, or one that was displaced and still runs.
func (t *term) addDuplicateFault(heartbeat *protocol.Heartbeat) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.state.Nodes[heartbeat.NodeID]
	contestedAt, isContested := t.contestedAt[heartbeat.NodeID]
	switch {
	case node == nil || heartbeat.Activate != nil:
	case node.BootID != heartbeat.BootID:
		t.contestedAt[node.ID] = t.getElapsed()
	case isContested && t.getElapsed()-contestedAt < leader.LeaseDuration:
		fault := topology.Fault{Kind: topology.FaultDuplicateNode, Detail: "has a second process with its certificate"}
		heartbeat.Report.Faults = append(heartbeat.Report.Faults, fault)
	default:
		delete(t.contestedAt, node.ID)
	}
}
