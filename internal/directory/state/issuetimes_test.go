package state_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

func TestStoredRevocationFromTheFutureIsLowered(t *testing.T) {
	const now, futureTime = 1_800_000_000, 1_800_000_000 + 8*3600
	s := state.New()
	applyCommands(t, s, state.Command{Initialize: 1}, state.Command{Upgrade: state.Version2},
		state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "first"}},
		state.Command{Open: &state.Open{Stream: "early", TokenIssuedAt: futureTime}},
		state.Command{Open: &state.Open{Stream: "late", TokenIssuedAt: futureTime}},
		state.Command{End: &state.End{Stream: "early", RevokeAt: now}})
	stored := makeCheckpoint(t, s, nil)
	applyCommands(t, s, state.Command{Upgrade: state.Version3}, state.Command{BoundIssueTimes: now},
		state.Command{End: &state.End{Stream: "late", RevokeAt: now}})
	for _, repaired := range []*state.State{s, restoreFile(t, makeCheckpoint(t, s, stored).Merge(stored), "second")} {
		for issuedAt, expected := range map[int64]bool{now: true, now + 1: false, futureTime: true} {
			for _, name := range []string{"early", "late"} {
				if stream := repaired.Streams[name]; stream.IsRevoked(issuedAt) != expected {
					t.Errorf("stream %s is %+v, expected revoked=%t for iat %d", name, stream, expected, issuedAt)
				}
			}
		}
	}
}

func TestSecondRevocationKeepsTheFirstFutureIssueTime(t *testing.T) {
	const now, firstTime, secondTime = 1_800_000_000, 1_800_030_000, 1_800_040_000
	s, revoke := state.New(), state.Command{End: &state.End{Stream: "shop", RevokeAt: now}}
	applyCommands(t, s, state.Command{Initialize: 1}, state.Command{Upgrade: state.Version2},
		state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "first"}},
		state.Command{Open: &state.Open{Stream: "shop", TokenIssuedAt: firstTime}}, revoke,
		state.Command{Open: &state.Open{Stream: "shop", TokenIssuedAt: secondTime}})
	stored := makeCheckpoint(t, s, nil)
	applyCommands(t, s, state.Command{Upgrade: state.Version3}, state.Command{BoundIssueTimes: now}, revoke)
	for _, repaired := range []*state.State{s, restoreFile(t, makeCheckpoint(t, s, stored).Merge(stored), "second")} {
		if stream := repaired.Streams["shop"]; !stream.IsRevoked(firstTime) || !stream.IsRevoked(secondTime) || stream.IsRevoked(now+1) {
			t.Errorf("the stream is %+v, expected that it refuses both used tokens and no new one", stream)
		}
	}
}
