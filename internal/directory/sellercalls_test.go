package directory_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestEachCallOfABatchGetsItsOwnResult(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	relay := cluster.startRelay("central-0", topology.TierCentral)
	var callers sync.WaitGroup
	for index := range 100 {
		stream := fmt.Sprint("seller-", index)
		callers.Go(func() {
			if epoch, err := relay.openEpoch(t.Context(), relay.keys, stream); err != nil || epoch == 0 {
				t.Errorf("%s: epoch %d, error %v", stream, epoch, err)
			}
		})
		callers.Go(func() {
			if _, err := relay.OpenBroadcast(t.Context(), stream, "invented"); !errors.Is(err, topology.ErrRevoked) {
				t.Errorf("%s with an invented token: error %v", stream, err)
			}
		})
		callers.Go(func() {
			_, err := relay.OpenBroadcast(t.Context(), strings.Repeat("x", 1000), relay.publishToken)
			if _, isRefused := errors.AsType[*agent.RefusalError](err); !isRefused {
				t.Errorf("an invalid name: error %v", err)
			}
		})
	}
	callers.Wait()
}
