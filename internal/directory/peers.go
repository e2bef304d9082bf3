package directory

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	pathReplica      = "/raft/v1/replica" // answers admin.Replica to other replicas
	peerPollInterval = 500 * time.Millisecond
	// peerTimeout is the silence after which a replica is unreachable.
	peerTimeout = 2500 * time.Millisecond
)

// peerTable is what a replica knows of all replicas. Followers keep it too, for the time when there is no leader.
type peerTable struct {
	startedAt time.Time
	mutex     sync.Mutex
	peers     []peer // by index in config.Node.Replicas
}

type peer struct {
	replica admin.Replica
	heardAt time.Duration // since startedAt
	clock   health.ClockEstimator
}

func (s *server) describeSelf() admin.Replica {
	status, now := s.node.Status(), time.Now()
	self := admin.Replica{
		ID: s.settings.ID, Address: s.settings.Advertise, AdminURL: s.settings.GetAdminURL(), Phase: status.Phase.String(), Term: status.Term,
		Time: now.UTC(), Faults: adminview.DescribeFaults(s.listFaults(now)),
		StateVersion: state.LatestVersion, CallerCount: s.callers.countCallers(), Hall: s.settings.Directory.Hall,
	}
	if s.node.GetStallDuration() > peerTimeout {
		self.Phase = admin.PhaseStalled
		return self
	}
	if status.Leader != 0 {
		self.LeaderAddress = s.settings.Replicas[status.Leader-1]
	}
	return self
}

func (s *server) listFaults(now time.Time) []topology.Fault {
	return append(s.keys.ListFaults(now), s.certificate.ListFaults(now)...)
}

func (s *server) serveReplicaStatus(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusOK, s.describeSelf())
}

// pollPeers asks each other replica for its state until ctx ends.
func (s *server) pollPeers(ctx context.Context) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	for index, address := range s.settings.Replicas {
		pollers.Go(func() {
			for address != s.settings.Advertise && ctx.Err() == nil {
				if replica, err := s.fetchReplica(ctx, address); err == nil {
					s.peers.record(index, replica)
					s.endDeposedTerm()
				}
				select {
				case <-ctx.Done():
				case <-time.After(peerPollInterval):
				}
			}
		})
	}
}

func (s *server) fetchReplica(ctx context.Context, address string) (replica admin.Replica, err error) {
	if err = s.callPeer(ctx, address, pathReplica, nil, &replica); isUnknownEndpoint(err) {
		return admin.Replica{Address: address}, nil
	}
	return replica, err
}

// callPeer decodes the answer of the replica at address into reply. It sends a GET if body is nil, and otherwise a POST.
func (s *server) callPeer(ctx context.Context, address, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := s.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return &admin.Error{StatusCode: response.StatusCode, Message: fmt.Sprintf("replica %s answered %s", address, response.Status)}
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

// isUnknownEndpoint reports whether callPeer failed with err because the replica runs an earlier release.
func isUnknownEndpoint(err error) bool {
	refusal, ok := errors.AsType[*admin.Error](err)
	return ok && refusal.StatusCode == http.StatusNotFound
}

// findOtherLeader returns the leader's address, or "" if this replica leads or knows no leader.
func (s *server) findOtherLeader() string {
	if id := s.node.Status().Leader; id != 0 && s.settings.Replicas[id-1] != s.settings.Advertise {
		return s.settings.Replicas[id-1]
	}
	return ""
}

func (p *peerTable) record(index int, replica admin.Replica) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := &p.peers[index]
	known.replica, known.heardAt = replica, time.Since(p.startedAt)
	if !replica.Time.IsZero() {
		known.clock.AddSample(replica.Time.UnixMilli(), known.heardAt)
	}
}

// listReplicas returns every replica, in the order of the configuration.
func (s *server) listReplicas() []admin.Replica {
	self := s.describeSelf()
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	now := time.Now()
	replicas, elapsed := make([]admin.Replica, len(s.peers.peers)), now.Sub(s.peers.startedAt)
	for index, known := range s.peers.peers {
		replica, address := known.replica, s.settings.Replicas[index]
		switch {
		case address == self.Address:
			replica = self
			replica.ClockOffsetSeconds = new(0.0)
		case elapsed-known.heardAt > peerTimeout:
			replica = admin.Replica{ID: replica.ID, AdminURL: replica.AdminURL, Hall: replica.Hall, Phase: admin.PhaseUnreachable}
		default:
			replica.ClockOffsetSeconds = known.clock.GetOffsetSeconds(now, elapsed)
		}
		replica.Address = address
		replicas[index] = replica
	}
	return replicas
}
