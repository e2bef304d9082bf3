package directory

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// This file keeps a restored directory from denying the nodes and broadcasts that it has yet to learn of.

// checkStreamRecords returns an error while a running broadcast may have no record. It takes server.mutex.
func checkStreamRecords(t *term) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.tracker.CheckAuthority(t.state), t.state.CheckAdoption())
}

// requireStreamRecords defers a change that ends a show until the directory knows that show and its epoch.
func requireStreamRecords(handle adminHandler) adminHandler {
	return deferUnknownStream(func(t *term, request *http.Request) (any, error) {
		if err := checkStreamRecords(t); err != nil {
			return nil, err
		}
		return handle(t, request)
	})
}

// deferUnknownStream is deferNotFound for the stream of the request's path. Its shard may have missed the adoption.
func deferUnknownStream(handle adminHandler) adminHandler {
	return func(t *term, request *http.Request) (any, error) {
		checkRecord := func(t *term) error {
			return cmp.Or(checkStreamRecords(t), t.checkShardReport(request.PathValue("name")))
		}
		return deferNotFound(checkRecord, handle)(t, request)
	}
}

// checkShardReport returns an error if a restored directory may yet adopt a broadcast of the stream. It takes server.mutex.
func (t *term) checkShardReport(name string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state.InheritedEpochBound == 0 {
		return nil
	}
	shard, isReported := t.state.FindStreamShard(name), false
	for _, node := range t.state.Nodes {
		isReported = isReported || node.Role == topology.RoleOrigin && node.Shard == shard && t.tracker.GetSession(node).HasStreams()
	}
	if isReported && t.tracker.GetStreamTotals().Get(name).OriginCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: the restored directory has yet to learn the broadcasts of shard %d", state.ErrUnavailable, shard)
}

// checkNodeRecords returns an error while a running node may have no record. It takes server.mutex.
func checkNodeRecords(t *term) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state.IsRecovering {
		return fmt.Errorf("%w: the node may yet register with the restored directory", state.ErrUnavailable)
	}
	return t.tracker.CheckAuthority(t.state)
}

// deferNotFound replaces state.ErrNotFound, which is final, by the error that checkRecords had before handle ran.
func deferNotFound(checkRecords func(*term) error, handle adminHandler) adminHandler {
	return func(t *term, request *http.Request) (any, error) {
		incompleteError := checkRecords(t)
		reply, err := handle(t, request)
		if errors.Is(err, state.ErrNotFound) {
			err = cmp.Or(incompleteError, err)
		}
		return reply, err
	}
}

// serveStreamQuery is serveStream for a read, which must not take a record from the checkpoint for an ended broadcast.
func (t *term) serveStreamQuery(request *http.Request) (any, error) {
	incompleteError := checkStreamRecords(t)
	reply, err := t.serveStream(request)
	if stream, _ := reply.(admin.Stream); !stream.Open {
		err = cmp.Or(incompleteError, err)
	}
	return reply, err
}
