package main

import (
	"net"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestCheckpointCountsOnlyAnsweringOriginsOfAddedShards(t *testing.T) {
	checkpoint := &topology.Checkpoint{Shards: topology.ShardTable{Count: 1}, TargetShardCount: 2}
	checkpoint.DirectoryID, checkpoint.Version = "directory", 1
	fetch := func(address string) (originCheckpoint, error) {
		if address == "b0" {
			return originCheckpoint{}, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return originCheckpoint{address, int(address[1] - '0'), checkpoint}, nil
	}
	for _, allowsMissing := range []bool{false, true} {
		_, originCount, err := fetchLatestCheckpoint([]string{"a0", "b0", "a1"}, fetch, func(error) bool { return allowsMissing })
		if (err == nil) != allowsMissing || allowsMissing && originCount != 1 {
			t.Errorf("allow-missing=%t: %d origins, error %v; expected 1 origin only if missing ones are allowed", allowsMissing, originCount, err)
		}
	}
}

func TestCheckpointCountsNoRevokedOrigin(t *testing.T) {
	checkpoint := &topology.Checkpoint{Shards: topology.ShardTable{Count: 1}, Trust: topology.Trust{RevokedIDs: []string{"b0"}}}
	checkpoint.DirectoryID, checkpoint.Version = "directory", 1
	fetch := func(address string) (originCheckpoint, error) { return originCheckpoint{address, 0, checkpoint}, nil }
	if _, originCount, err := fetchLatestCheckpoint([]string{"a0", "b0"}, fetch, nil); err != nil || originCount != 1 {
		t.Errorf("%d origins, error %v; expected only the one that can join", originCount, err)
	}
}
