package directory

import (
	"fmt"
	"net/http"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

func (t *term) serveShards(*http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return adminview.DescribeShards(t.state.GetUsableShardTable(), t.state.GetTargetShardCount()), nil
}

func (t *term) serveShardGrowth(request *http.Request) (any, error) {
	var growth admin.ShardGrowth
	if err := decodeAdminBody(request, &growth); err != nil {
		return nil, err
	}
	if growth.TargetCount < 1 {
		return nil, fmt.Errorf("%w: target_count is %d, expected at least 1", state.ErrInvalid, growth.TargetCount)
	}
	if err := t.executeRequest(request, state.Command{SetTargetShardCount: growth.TargetCount}); err != nil {
		return nil, err
	}
	t.logger.Info("shard count requested by an operator", "target_count", growth.TargetCount)
	return t.serveShards(request)
}
