package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A write is followed by a pause in proportion to the view's size, so that a fleet's total write rate stays bounded.
const (
	minimumWriteInterval = time.Second
	writeIntervalPerNode = 50 * time.Millisecond
)

// viewCache keeps a view for a restart during a directory outage. It is never synced: a lost file only means that the
// node waits for the directory. The file name carries the format version.
type viewCache struct{ path string }

func newViewCache(dataDirectory string) viewCache {
	return viewCache{filepath.Join(dataDirectory, "view.v1")}
}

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

func (c viewCache) saveView(view *topology.View) error {
	data, err := protocol.EncodeBody(protocol.DescribeView(view))
	if err != nil {
		return err
	}
	return replaceFile(c.path, data)
}

func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// runCacheWriter saves new views until ctx ends, and the last one then. A slow disk never delays a heartbeat.
func (a *Agent) runCacheWriter(ctx context.Context) {
	var saved *topology.View
	a.followChanges(ctx, func() {
		view := a.GetView()
		if view == saved || !a.IsActivated() {
			return
		}
		saved = view
		if err := a.cache.saveView(view); err != nil {
			a.logger.Warn("cannot cache the view", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(minimumWriteInterval + time.Duration(len(view.Nodes))*writeIntervalPerNode):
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
