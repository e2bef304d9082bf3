package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/state"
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
		Time: now.UTC(), Faults: append(s.keys.ListFaults(now), s.certificate.ListFaults(now)...),
		StateVersion: state.LatestVersion,
	}
	if status.Leader != 0 {
		self.LeaderAddress = s.settings.Replicas[status.Leader-1]
	}
	return self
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
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+pathReplica, nil)
	if err != nil {
		return replica, err
	}
	response, err := s.peerClient.Do(request)
	if err != nil {
		return replica, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound { // an earlier release, during an upgrade
		return admin.Replica{Address: address}, nil
	} else if response.StatusCode != http.StatusOK {
		return replica, fmt.Errorf("replica %s answered %s", address, response.Status)
	}
	return replica, json.NewDecoder(response.Body).Decode(&replica)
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
			replica = admin.Replica{ID: replica.ID, AdminURL: replica.AdminURL, Phase: admin.PhaseUnreachable}
		default:
			replica.ClockOffsetSeconds = known.clock.GetOffsetSeconds(now, elapsed)
		}
		replica.Address = address
		replicas[index] = replica
	}
	return replicas
}
