package seeds

import (
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// HasOperations reports whether an operator adds a shard, deletes recordings and restores the directory during the
// seed's overlapping faults. That is one seed in four.
func HasOperations(seed int64) bool { return seed&3 == 1 }

func drawOperations(s *scenario.Scenario) (operations deterministic.Operations) {
	if !HasOperations(s.Seed) {
		return operations
	}
	random := rand.New(rand.NewPCG(uint64(s.Seed), 2))
	drawTime := func(fromS, toS float64) time.Duration { return scenario.Seconds(fromS + (toS-fromS)*random.Float64()) }
	if random.IntN(3) > 0 {
		operations.AddShardAt = drawTime(3, 60)
	}
	for range 1 + random.IntN(2) {
		operations.DeleteAt = append(operations.DeleteAt, drawTime(10, 140))
	}
	for _, fromS := range []float64{30, 100}[random.IntN(2):] {
		restore := deterministic.Restore{At: drawTime(fromS, fromS+30)}
		if random.IntN(3) > 0 {
			// A deletion outdates the backup, even if nothing else does.
			restore.BackupAt = restore.At - drawTime(4, 29)
			operations.DeleteAt = append(operations.DeleteAt, restore.At-2*time.Second)
		}
		if random.IntN(3) > 0 {
			restore.LostHall = findLostHall(s)
		}
		operations.Restores = append(operations.Restores, restore)
	}
	return operations
}

// findLostHall returns the only hall that may lose disks.
func findLostHall(s *scenario.Scenario) string {
	for _, fault := range s.Faults {
		if fault.Target.Tier == scenario.TierOrigin && (fault.Disk == scenario.DiskEmpty || fault.Disk == scenario.DiskOld) {
			return fault.Target.Hall
		}
	}
	return "a"
}
