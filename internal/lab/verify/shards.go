package verify

import (
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// SplitByShard returns the parts of requests that each shard of table must answer, for every possible shard.
func SplitByShard(requests []ReadBackRequest, table topology.ShardTable) (byShard [topology.MaxShardCount][]ReadBackRequest) {
	for _, request := range requests {
		assignments := table.ListAssignments(request.Stream)
		for _, assignment := range assignments {
			part := request
			part.Ranges = nil
			for _, span := range request.Ranges {
				if assignments.FindShard(segment.Sequence(span.First).Epoch()) == assignment.Shard {
					part.Ranges = append(part.Ranges, span)
				}
			}
			if len(part.Ranges) > 0 || len(assignments) == 1 {
				byShard[assignment.Shard] = append(byShard[assignment.Shard], part)
			}
		}
	}
	return byShard
}
