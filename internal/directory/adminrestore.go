package directory

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// This file keeps a restored directory from denying the nodes and broadcasts that it has yet to learn of.

// checkStreamRecords returns an error while a running broadcast may have no record. It takes server.mutex.
func checkStreamRecords(t *term) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.tracker.CheckAuthority(t.state), t.state.CheckAdoption())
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
