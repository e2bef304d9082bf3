package health

import (
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// checkDomains names each failure domain whose loss would take both parents of a group, or the directory's quorum.
func (l *problemList) checkDomains(cluster Cluster) {
	for _, domain := range slices.Sorted(maps.Keys(cluster.UnspreadGroupCounts)) {
		l.add(KindParentsInOneDomain, domain, "%d of %d stream groups have both parents in %s",
			cluster.UnspreadGroupCounts[domain], topology.GroupCount, domain)
	}
	replicas := cluster.Status.Replicas
	for _, hall := range topology.Halls {
		if count := countReplicasInHall(replicas, hall); 2*count > len(replicas) {
			l.add(KindQuorumInOneDomain, "hall "+hall, "%d of %d directory replicas are in hall %s", count, len(replicas), hall)
		}
	}
}

func countReplicasInHall(replicas []admin.Replica, hall string) (count int) {
	for _, replica := range replicas {
		if replica.Hall == hall {
			count++
		}
	}
	return count
}
