package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A write is followed by a pause in proportion to the view's size, so that a fleet's total write rate stays bounded.
const (
	minimumWriteInterval = time.Second
	writeIntervalPerNode = 50 * time.Millisecond
)

// viewCache keeps a view for a restart during a directory outage. A lost file only means that the node waits for the
// directory, so only a change of access is written at once and synced. The file name carries the format version.
type viewCache struct{ path string }

func newViewCache(dataDirectory string) viewCache {
	return viewCache{filepath.Join(dataDirectory, "view.v1")}
}

func (c viewCache) getDirectory() string { return filepath.Dir(c.path) }

func (c viewCache) loadView() (*topology.View, error) {
	file, err := os.Open(c.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var delta protocol.Delta
	if err := protocol.DecodeBody(file, &delta); err != nil {
		return nil, fmt.Errorf("%s: %w", c.path, err)
	}
	return delta.ApplyTo(nil)
}

// loadInitialView returns the view with which node starts. A read-only cache may lack a seal, so a relay assumes one
// until the directory answers.
func (c viewCache) loadInitialView(node topology.Node) (*topology.View, error) {
	view, err := c.loadView()
	if err == nil && node.Role == topology.RoleRelay && unix.Access(c.getDirectory(), unix.W_OK) != nil {
		view = markSealed(view, node.ID)
	}
	return view, err
}

// permitsServing reports whether a restart of node could admit clients by the cached view.
func (c viewCache) permitsServing(node topology.Node) bool {
	view, err := c.loadInitialView(node)
	return err == nil && view.Nodes[node.ID] != nil && view.Nodes[node.ID].State != topology.StateSealed
}

func (c viewCache) saveView(view *topology.View, isDurable bool) error {
	data, err := protocol.EncodeBody(protocol.DescribeView(view))
	if err != nil {
		return err
	}
	return replaceFile(c.path, data, isDurable)
}

// removeView makes a restart wait for the directory. It needs no free space.
func (c viewCache) removeView() error {
	if err := os.Remove(c.path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncFile(c.getDirectory())
}

func replaceFile(path string, data []byte, isDurable bool) error {
	err := os.WriteFile(path+".tmp", data, 0o600)
	if err == nil && isDurable {
		err = syncFile(path + ".tmp")
	}
	if err == nil {
		err = os.Rename(path+".tmp", path)
	}
	if err == nil && isDurable {
		err = syncFile(filepath.Dir(path))
	}
	return err
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// hasSameAccess reports whether node nodeID admits and trusts the same clients and nodes by both views.
func hasSameAccess(first, second *topology.View, nodeID string) bool {
	isActive := func(view *topology.View) bool {
		return view.Nodes[nodeID] != nil && view.Nodes[nodeID].State == topology.StateActive
	}
	return first.Policy == second.Policy && reflect.DeepEqual(first.Trust, second.Trust) && isActive(first) == isActive(second)
}

// withholdSeal clears report.Sealed until no restart of this relay would serve from its cached view. A cloud relay
// never does.
func (a *Agent) withholdSeal(report *topology.Report) {
	if report.Sealed && a.description.Tier != topology.TierCloud && !a.isSealSaved.Load() {
		report.Sealed = false
		a.isSealed.Store(true)
		a.changes.notifyAll()
	}
}

// runCacheWriter saves new views until ctx ends, and the last one then. A slow disk never delays a heartbeat. saved is
// the view in the cache, or nil.
func (a *Agent) runCacheWriter(ctx context.Context, saved *topology.View) {
	var nextWriteAt time.Time
	timer := time.AfterFunc(time.Hour, a.changes.notifyAll)
	defer timer.Stop()
	a.followChanges(ctx, func() {
		view, isSealed := a.GetView(), a.isSealed.Load()
		if view == nil || view == saved && !isSealed {
			return
		}
		if isSealed {
			view = markSealed(view, a.description.ID)
		}
		isUrgent := saved != nil && !hasSameAccess(saved, view, a.description.ID) || isSealed && !a.isSealSaved.Load()
		if delay := time.Until(nextWriteAt); !isUrgent && !a.IsActivated() {
			return
		} else if !isUrgent && delay > 0 && ctx.Err() == nil {
			timer.Reset(delay)
			return
		}
		nextWriteAt = time.Now().Add(minimumWriteInterval + time.Duration(len(view.Nodes))*writeIntervalPerNode)
		err := a.cache.saveView(view, isUrgent)
		if err != nil {
			a.logger.Warn("cannot cache the view", "error", err)
		}
		if err != nil && isUrgent {
			if err := a.cache.removeView(); err != nil {
				a.logger.Error("cannot replace or remove the outdated cached view", "error", err)
				if !isSealed || a.cache.permitsServing(a.description) {
					return
				}
			}
		}
		if saved = view; isSealed && !a.isSealSaved.Swap(true) {
			a.ReportNow()
		}
	})
}

// followChanges calls step at once, after each change, and a last time when ctx has ended.
func (a *Agent) followChanges(ctx context.Context, step func()) {
	for {
		isStopping, changed := ctx.Err() != nil, a.WatchChanges()
		if step(); isStopping {
			return
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}
