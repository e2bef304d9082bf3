// Package adminview converts between the types of package topology and those of the admin API, whose client imports
// nothing of this module.
package adminview

import (
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// DescribeFaults returns nil for no faults.
func DescribeFaults(faults []topology.Fault) (described []admin.Fault) {
	for _, fault := range faults {
		described = append(described, admin.Fault{Kind: string(fault.Kind), Detail: fault.Detail})
	}
	return described
}

// ParseFaults reverses DescribeFaults.
func ParseFaults(described []admin.Fault) (faults []topology.Fault) {
	for _, fault := range described {
		faults = append(faults, topology.Fault{Kind: topology.FaultKind(fault.Kind), Detail: fault.Detail})
	}
	return faults
}

// DescribePolicy returns policy as the API shows it.
func DescribePolicy(policy topology.Policy) admin.Policy {
	return admin.Policy{Playback: string(policy.Playback), CDNURL: policy.CDNURL, Reserve: string(policy.Reserve)}
}

// DescribeShards returns table as the API shows it.
func DescribeShards(table topology.ShardTable, targetCount int) admin.Shards {
	shards := admin.Shards{Count: table.Count, TargetCount: targetCount}
	for _, addition := range table.Additions {
		shards.Additions = append(shards.Additions, admin.ShardAddition(addition))
	}
	return shards
}

// ParseShards reverses DescribeShards.
func ParseShards(shards admin.Shards) topology.ShardTable {
	table := topology.ShardTable{Count: shards.Count}
	for _, addition := range shards.Additions {
		table.Additions = append(table.Additions, topology.ShardAddition(addition))
	}
	return table
}
